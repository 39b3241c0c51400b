#include "switch/core/listing_verifier.h"

#include "protocol/lease/timings.h"
#include "protocol/replication/query_timings.h"

namespace epochwall::vswitch {
namespace {

using datapath::ConnectionView;
using datapath::ListingQueries;
using Answer = ListingQueries::Answer;

constexpr size_t kBatchSize = 128;
constexpr size_t kMaxBatchCount = 32;
constexpr Duration kResendInterval = 100ms;
// Every peer runs the same scan at the same time, so it may be slow. It gets as long as the controller gives it.
constexpr Duration kBatchTimeout = lease::kReachableTimeout;
constexpr Duration kMaxTotalWait = 2500ms;
static_assert(replication::kQueryReadinessTimeout + kMaxTotalWait < replication::kQueryTimeout);

// A handshake or a close ends within minutes anyway, and the two ends' entries expire at different times.
bool NeedsQuery(const ConnectionView& connection) {
  return !connection.is_initiator_local && connection.state != "closed" &&
         (connection.state != "opening" || connection.tuple.protocol != IPPROTO_TCP);
}

}  // namespace

void ListingVerifier::AddConnection(const ConnectionView& connection, ConnectionScan& scan) {
  if (!NeedsQuery(connection)) {
    if (connection.is_listed) scan.Visit(connection);
  } else if (scan.Matches(connection)) {
    if (total_wait_ >= kMaxTotalWait) return AddUnverifiedConnection(connection, scan);
    unsent_.push_back(connection);
  }
}

// Without an answer, what the connection's last packet showed decides.
void ListingVerifier::AddUnverifiedConnection(const ConnectionView& connection, ConnectionScan& scan) {
  unverified_initiators_.insert(connection.initiator_port);
  if (connection.is_listed) scan.Visit(connection);
}

bool ListingVerifier::Poll(datapath::Time time, datapath::Datapath& datapath, ConnectionScan& scan,
                           bool is_scan_finished) {
  const Instant now = time.now;
  if (wait_start_time_) total_wait_ += now - *std::exchange(wait_start_time_, std::nullopt);
  if (unsent_.size() >= kBatchSize || (is_scan_finished && !unsent_.empty()))
    batches_.push_back({std::make_shared<ListingQueries>(std::exchange(unsent_, {})), now + kBatchTimeout});
  for (Batch& batch : batches_) {
    if (now < batch.next_send_time) continue;
    batch.next_send_time = now + kResendInterval;
    datapath.SendListingQueries(time, batch.queries);
  }
  std::erase_if(batches_, [&](const Batch& batch) { return TryFinishBatch(now, batch, scan); });
  if (is_scan_finished ? batches_.empty() : batches_.size() < kMaxBatchCount) return true;
  wait_start_time_ = now;
  return false;
}

bool ListingVerifier::IsAwaited(const ListingQueries& queries, size_t index) const {
  return queries.answers[index] == Answer::kNone && !silent_peers_.contains(queries.peers[index]);
}

bool ListingVerifier::TryFinishBatch(Instant now, const Batch& batch, ConnectionScan& scan) {
  const ListingQueries& queries = *batch.queries;
  for (size_t index = 0; index < queries.connections.size(); ++index) {
    if (!IsAwaited(queries, index)) continue;
    if (now < batch.deadline && total_wait_ < kMaxTotalWait) return false;
    silent_peers_.insert(queries.peers[index]);
  }
  for (size_t index = 0; index < queries.connections.size(); ++index) {
    const Answer answer = queries.answers[index];
    const ConnectionView& connection = queries.connections[index];
    if (answer == Answer::kNone) AddUnverifiedConnection(connection, scan);
    if (answer == Answer::kUnlisted) scan.Visit(connection);
  }
  return true;
}

}  // namespace epochwall::vswitch
