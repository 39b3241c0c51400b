// The frames that a guest gets without asking: router advertisements, and the new owner of each claimed address.
//
// Both come from the policy, not from another guest's frames. So nothing is flooded or can be forged, and a switch that
// was down during a failover announces it when it starts.
#pragma once

#include <map>

#include "common/clock.h"
#include "switch/ethernet/router_advertisement.h"

namespace epochwall::ethernet {

// For one port.
class Announcer {
 public:
  // A guest learns of the others when its neighbour cache expires.
  static constexpr size_t kMaxAddressCount = 256;
  static constexpr size_t kMaxAddressesPerPoll = 32;

  std::vector<Frame> Poll(Instant now, const Link& link);
  // Whether the last Poll has left announcements for the next.
  bool HasBacklog() const { return has_backlog_; }

 private:
  std::vector<Frame> AdvertiseRouter(Instant now, const Link& link);
  void AnnounceNeighbors(const Link& link, std::vector<Frame>& frames);

  RouterSettings router_settings_;  // As last advertised.
  Instant next_advertisement_time_;
  std::optional<Epoch> checked_epoch_;  // The tenant's last change that `neighbors_` covers.
  std::map<IpAddress, Neighbor> neighbors_;
  bool has_backlog_ = false;
};

}  // namespace epochwall::ethernet
