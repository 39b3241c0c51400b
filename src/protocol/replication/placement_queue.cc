#include "protocol/replication/placement_queue.h"

#include "protocol/lease/timings.h"

namespace epochwall::replication {
namespace {

// What the controller executes in about 200 ms. A longer queue would hold little but repetitions.
constexpr size_t kMaxQueuedChangeCount = 5'000;

size_t CountChanges(const proto::RoutedPlacementRequest& request) {
  return 1 + request.request().delistings_size() + request.request().exempt_ports_size();
}

}  // namespace

void PlacementQueue::AddRequest(Instant now, proto::RoutedPlacementRequest request) {
  if (!request.claim_requests().empty()) {
    if (!HasExpired(now, request)) claim_requests_.push_back(std::move(request));
    return;
  }
  while (!requests_.empty() && HasExpired(now, requests_.front())) PopRequest();
  if (HasExpired(now, request) || change_count_ >= kMaxQueuedChangeCount) return;
  change_count_ += CountChanges(request);
  requests_.push_back(std::move(request));
}

std::vector<proto::RoutedPlacementRequest> PlacementQueue::TakeRequests(Instant now, size_t change_limit) {
  std::vector<proto::RoutedPlacementRequest> taken;
  for (size_t taken_change_count = 0; !requests_.empty() && taken_change_count < change_limit;) {
    proto::RoutedPlacementRequest request = PopRequest();
    if (!HasExpired(now, request)) taken_change_count += CountChanges(taken.emplace_back(std::move(request)));
  }
  return taken;
}

// Another process's nonce gives an arbitrary 64-bit age.
bool PlacementQueue::HasExpired(Instant now, const proto::RoutedPlacementRequest& request) const {
  return IssueNonce(now) - request.nonce() >= uint64_t{lease::kPlacementRequestTimeout / 1ms};
}

proto::RoutedPlacementRequest PlacementQueue::PopRequest() {
  proto::RoutedPlacementRequest request = std::move(requests_.front());
  requests_.pop_front();
  change_count_ -= CountChanges(request);
  return request;
}

}  // namespace epochwall::replication
