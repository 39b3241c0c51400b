// Turns the VMs' address announcements into requests for claims, and repeats each until the policy shows a new claim.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "common/clock.h"
#include "protocol/policy/claim_request.h"
#include "switch/packet/announcement.h"

namespace epochwall::policy {
class Store;
}

namespace epochwall::datapath {

class ClaimRequester {
 public:
  // For any worker, and any kind of link. Ignores the addresses for which a claim by `port` would change nothing.
  void HandleAnnouncement(Instant now, const policy::Scope& tenant, const policy::Port& port,
                          const packet::AddressAnnouncement& announcement);
  // For any worker. The port's VM now runs on this host. It is requested once, so the caller repeats the call.
  void HandleArrival(Instant now, const policy::Port& port);
  // For worker 0.
  std::vector<policy::ClaimRequest> TakeRequests(Instant now, const policy::Store& store);
  Instant GetNextDeadline() const { return deadline_.load(std::memory_order_relaxed); }

 private:
  struct PendingClaim {
    Epoch binding = 0;
    Epoch replaced_epoch = 0;
    Instant expiry;
  };
  struct PortState {
    std::map<IpAddress, PendingClaim> claims;
    Instant next_request_time = Instant::min();
  };
  struct Arrival {
    Epoch binding = 0;
    std::optional<Instant> request_time;
  };

  std::vector<policy::ClaimRequest> TakeArrivalRequests(Instant now);

  std::mutex mutex_;
  std::map<PortId, PortState> ports_;
  std::map<PortId, Arrival> arrivals_;
  std::atomic<Instant> deadline_ = Instant::max();
};

}  // namespace epochwall::datapath
