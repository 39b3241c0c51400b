// What only a gateway's control thread does: it answers the hosts' pings, and decides how to announce its routes.
//
// A gateway that is cut off from the relays or from the hosts only lowers its preference, because all may be cut off.
#pragma once

#include "absl/container/btree_set.h"
#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

class GatewayServices {
 public:
  explicit GatewayServices(SharedState& shared);

  // A new gateway attracts no packet until it has preloaded its tenants.
  void SetHasPendingTenants(bool has_pending_tenants) { has_pending_tenants_ = has_pending_tenants; }
  // Without one, hosts prefer the other gateways. While it is unknown, no ping is answered.
  void SetHasUplink(std::optional<bool> has_uplink) { has_uplink_ = has_uplink; }
  // For a while, hosts and routers then prefer the other gateways. An overload may stall all, so none withdraws.
  void RecordStalledWorker(Instant now) { fault_time_ = stall_time_ = now; }
  // Gives each held tenant its queues and counters. It needs exclusive access.
  void RefreshTenants(const TenantChanges& changes);
  // After every change of the tenant.
  void RecordAssignments(TenantId id);
  // Returns false if `body` is malformed.
  bool HandlePing(Endpoint peer, packet::Reader body);
  // Call it about every 50 ms.
  RoutePreference UpdateRoutePreference(Instant now);
  void ExportState(proto::GatewayState& state) const;
  void ImportState(const proto::GatewayState& state);

 private:
  bool CanForward();
  void RefreshTenant(TenantId id);

  SharedState& shared_;
  Context& context_;
  absl::btree_set<TenantId> tenants_;
  uint64_t max_assignment_ = 0;  // The highest number that this process has applied.
  bool has_pending_tenants_ = false;
  bool has_loaded_tenants_ = false;  // At any time since the start.
  bool is_catching_up_ = false;      // It lacks a lease, or has had pending tenants ever since.
  std::optional<bool> has_uplink_ = true;
  Instant ping_time_{};
  Instant stall_time_ = Instant::min();
  std::optional<Instant> fault_time_;  // The last at which it had a reason for a low preference.
};

}  // namespace epochwall::datapath
