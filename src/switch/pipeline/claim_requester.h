// Turns the VMs' address announcements into requests for claims. The log orders claims, but nothing orders two hosts'
// announcements, and one may have waited for any time. So none counts by itself:
//
// - After a gratuitous ARP or a neighbor advertisement, the switch probes the VM. The probe's nonce names the latest
//   claim, and an answer requests a claim that replaces only that one. The active owner renews its claim likewise,
//   which voids every earlier answer. Probing goes on until the port has a new claim.
// - VRRP repeats its advertisements, so they need no probe and renew nothing. They count once the switch has held a
//   relay's lease for over an interval, in which a standby that was cut off hears the master.
//
// journal/address-claims.md has the alternatives.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "common/clock.h"
#include "protocol/policy/claim_request.h"
#include "switch/packet/announcement.h"
#include "switch/pipeline/saved_announcements.h"

namespace epochwall::policy {
class Store;
}

namespace epochwall::datapath {

// Whether a claim by `port` can move `address`.
bool CanClaim(const policy::Scope& tenant, const policy::Port& port, const IpAddress& address);

class ClaimRequester {
 public:
  struct Probe {
    bool operator==(const Probe&) const = default;

    PortId port{};
    IpAddress address;
    uint32_t nonce = 0;
  };
  struct Messages {
    std::vector<policy::ClaimRequest> requests;
    std::vector<Probe> probes;
  };

  explicit ClaimRequester(conntrack::PageStore& pages) : saved_(pages) {}

  // For any worker, and any kind of link. Ignores the addresses that no claim by `port` can move.
  void HandleAnnouncement(Instant now, const policy::Scope& tenant, const policy::Port& port,
                          const packet::AddressAnnouncement& announcement);
  // For any worker. The port's VM now runs on this host. It is requested once, so the caller repeats the call.
  void HandleArrival(Instant now, const policy::Port& port);
  // Likewise.
  void RequestSnatPorts(Instant now, const policy::Port& port, uint32_t snat_port_count);
  // For worker 0. The VM announced `address` while no switch ran. The policy may not have `port` yet. If it
  // did so by VRRP, that claims nothing, and until `vrrp_expiry` neither does another kind of announcement.
  void AddMissedAnnouncement(PortId port, const IpAddress& address, std::optional<Instant> vrrp_expiry = {});
  // For worker 0, which also calls it before each renewal of its lease.
  Messages Poll(Instant now, const policy::Store& store, bool has_relay_lease);
  Instant GetNextDeadline() const { return deadline_.load(std::memory_order_relaxed); }

 private:
  struct Advertisement {
    Instant expiry;
    Instant max_lease_start_time;
  };
  struct PendingClaim {
    Epoch binding = 0;
    Epoch replaced_epoch = 0;
    std::optional<Advertisement> advertisement;  // The other fields are for a claim without one.
    int unanswered_probe_count = 0;
    bool has_answer = false;
    bool is_requested = false;
    bool needs_renewal = false;  // The VM has announced the address again since a request.
    Instant next_send_time = Instant::min();
  };
  struct PortState {
    std::map<IpAddress, PendingClaim> claims;
    Instant last_send_time = Instant::min();
  };
  struct PortRequest {
    Epoch binding = 0;
    uint32_t snat_port_count = 0;  // 0 for an arrival.
    std::optional<Instant> request_time;
  };

  void HandleVrrp(Instant now, const policy::Port& port, const IpAddress& address, Epoch claim_epoch, bool needs_claim,
                  Duration interval);
  void HandleNeighborMessage(Instant now, const policy::Port& port, const IpAddress& address, Epoch claim_epoch,
                             std::optional<uint32_t> probe_nonce);
  // Null if the port has too many.
  PendingClaim* AddClaim(const policy::Port& port, const IpAddress& address, Epoch claim_epoch);
  // Returns whether the claim is still pending.
  bool RefreshClaim(Instant now, const policy::Port& port, const IpAddress& address, PendingClaim& claim) const;
  // Returns how many addresses it has added.
  size_t AddDueMessages(Instant now, const policy::Port& port, PortState& state, Messages& messages);
  std::vector<policy::ClaimRequest> TakePortRequests(Instant now);
  void EraseExpiredVrrpAddresses(Instant now);
  void SaveAnnouncement(PortId port, const IpAddress& address, const PendingClaim& claim);
  void ResumeInheritedAnnouncements(Instant now, const policy::Store& store);
  void EraseFinishedAnnouncements();

  SavedAnnouncements saved_;
  // These three are worker 0's.
  std::vector<SavedAnnouncements::Row> inherited_rows_ = saved_.ListRows();
  Instant lease_start_time_ = Instant::max();
  Instant next_cleanup_time_ = Instant::min();
  std::mutex mutex_;
  std::map<PortId, PortState> ports_;
  // Until these times, only VRRP speaks for an address.
  std::map<PortId, std::map<IpAddress, Instant>> vrrp_expiries_;
  std::map<PortId, PortRequest> port_requests_;
  std::atomic<Instant> deadline_ = Instant::max();
};

}  // namespace epochwall::datapath
