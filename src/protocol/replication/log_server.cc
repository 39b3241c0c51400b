#include "protocol/replication/log_server.h"

namespace epochwall::replication {
namespace {

constexpr size_t kAnswerBytes = size_t{256} << 10;
// A relay has one request open, and repeats it only if it gave up on this server.
constexpr size_t kMaxQueuedAnswerCount = 4;

}  // namespace

void LogServer::HandleRequest(LinkId link, const proto::LogRequest& request) {
  if (sender_.GetQueuedMessageCount(link) >= kMaxQueuedAnswerCount) return;
  const Replica::Comparison comparison = replica_.Compare(DecodePosition(request.position()));
  if (comparison == Replica::Comparison::kOlderThanLog && request.allows_snapshot()) {
    snapshot_links_.insert(link);
    return;
  }
  proto::ControlMessage message;
  proto::LogAnswer& answer = *message.mutable_log_answer();
  answer.set_is_diverged(comparison == Replica::Comparison::kDiverged);
  if (comparison == Replica::Comparison::kMatches)
    replica_.ReadRecords(request.position().epoch(), kAnswerBytes, answer);
  sender_.Send(link, SerializeToCord(message));
}

bool LogServer::ContinueSnapshot() {
  if (snapshot_links_.empty()) return false;
  const std::vector<ScopeId> scopes = replica_.store().ListScopes();
  if (!replica_.GetPolicy().CacheSnapshots(scopes)) return true;

  proto::ControlMessage header;
  header.mutable_log_answer();
  *header.mutable_update()->mutable_position() = EncodePosition(replica_.head());
  absl::Cord message = SerializeToCord(header);
  for (const ScopeId scope : scopes) message.Append(*replica_.GetPolicy().FindSnapshot(scope));
  for (const LinkId link : std::exchange(snapshot_links_, {})) sender_.Send(link, message);
  return true;
}

}  // namespace epochwall::replication
