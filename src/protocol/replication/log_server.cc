#include "protocol/replication/log_server.h"

namespace epochwall::replication {
namespace {

constexpr size_t kAnswerBytes = size_t{256} << 10;
// A relay has one request open, and repeats it only if it gave up on this server.
constexpr size_t kMaxQueuedAnswerCount = 4;
// A relay that has just started gets a snapshot instead of a longer log, most of which is rows that it does not read.
constexpr size_t kMaxReplayedBytes = size_t{16} << 20;

}  // namespace

void LogServer::HandleRequest(LinkId link, const proto::LogRequest& request) {
  if (sender_.GetQueuedMessageCount(link) >= kMaxQueuedAnswerCount) return;
  const Replica::Comparison comparison = replica_.Compare(DecodePosition(request.position()));
  const bool is_long_replay = request.position().epoch() == 0 && replica_.log_byte_count() > kMaxReplayedBytes;
  if ((comparison == Replica::Comparison::kOlderThanLog || is_long_replay) && request.allows_snapshot()) {
    snapshot_links_.insert(link);
    return;
  }
  proto::ControlMessage message;
  proto::LogAnswer& answer = *message.mutable_log_answer();
  answer.set_is_diverged(comparison == Replica::Comparison::kDiverged);
  if (comparison == Replica::Comparison::kMatches)
    replica_.ReadRecords(request.position().epoch(), kAnswerBytes, answer);
  sender_.SendLogAnswer(link, SerializeToCord(message));
}

bool LogServer::ContinueSnapshot(const std::function<void(LinkId, size_t)>& handle_send) {
  if (snapshot_links_.empty()) return false;
  PolicyHistory& policy = replica_.GetPolicy();
  cached_count_ += policy.CacheNextSnapshots(std::span(scopes_).subspan(cached_count_));
  if (cached_count_ < scopes_.size()) return true;
  // Edits during the pass may have added scopes and evicted snapshots.
  scopes_ = policy.store().ListScopes();
  cached_count_ = policy.CacheNextSnapshots(scopes_);
  if (cached_count_ < scopes_.size()) return true;

  proto::ControlMessage header;
  replica_.ExportHistory(*header.mutable_log_answer()->mutable_history());
  *header.mutable_update()->mutable_position() = EncodePosition(replica_.head());
  absl::Cord message = SerializeToCord(header);
  for (const ScopeId scope : std::exchange(scopes_, {})) message.Append(*policy.FindSnapshot(scope));
  cached_count_ = 0;
  for (const LinkId link : std::exchange(snapshot_links_, {})) {
    sender_.SendLogAnswer(link, message);
    if (handle_send) handle_send(link, message.size());
  }
  return true;
}

}  // namespace epochwall::replication
