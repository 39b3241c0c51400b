// The max-min fair shares of the tenants in one backlogged queue, by their demand and its reader's capacity.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::vswitch {

// Costs are in any one unit.
class TenantShares {
 public:
  // Precedes each batch, whose last packet has waited for `delay`.
  void StartBatch(Instant now, Duration delay);
  // For all packets. Stale ones are admitted only if their tenant's demand is within its share, or if the tenant has
  // had under half of its share.
  bool AdmitPackets(TenantId tenant, uint64_t cost, bool is_stale);
  void RecordForwarded(uint64_t cost) { forwarded_cost_ += cost; }

 private:
  struct Usage {
    uint64_t demand = 0;  // These two are of the current window.
    uint64_t admitted_cost = 0;
    bool exceeds_share = false;
  };

  void ComputeShares(double wall_seconds, double arrival_seconds);

  absl::flat_hash_map<TenantId, Usage> usages_;
  uint64_t forwarded_cost_ = 0;
  Instant window_start_time_{};
  Instant window_arrival_time_{};
  double capacity_ = 0;  // These two are per second.
  double share_ = 0;
  double guaranteed_cost_ = 0;  // In the window so far.
};

}  // namespace epochwall::vswitch
