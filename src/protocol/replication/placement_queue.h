// Switches' placement and claim requests, between their arrival at the controller and their execution.
//
// A request that a partition delayed must not delist a holder long after the reason has gone. So each carries a nonce
// that this controller issued before the request was sent, and expires by that nonce's age. No clocks are compared.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "proto/control.pb.h"

namespace epochwall::replication {

class PlacementQueue {
 public:
  // `seed` must differ between processes.
  explicit PlacementQueue(uint64_t seed) : nonce_base_(seed) {}

  uint64_t IssueNonce(Instant now) const { return nonce_base_ + now.time_since_epoch() / 1ms; }
  void AddRequest(Instant now, proto::RoutedPlacementRequest request);
  // The oldest unexpired requests, with about `change_limit` changes at most.
  std::vector<proto::RoutedPlacementRequest> TakeRequests(Instant now, size_t change_limit);
  // The messages with claim requests, which are executed as they arrive.
  std::vector<proto::RoutedPlacementRequest> TakeClaimRequests() { return std::exchange(claim_requests_, {}); }
  bool empty() const { return requests_.empty(); }

 private:
  bool HasExpired(Instant now, const proto::RoutedPlacementRequest& request) const;
  proto::RoutedPlacementRequest PopRequest();

  uint64_t nonce_base_;
  std::deque<proto::RoutedPlacementRequest> requests_;
  std::vector<proto::RoutedPlacementRequest> claim_requests_;
  size_t change_count_ = 0;
};

}  // namespace epochwall::replication
