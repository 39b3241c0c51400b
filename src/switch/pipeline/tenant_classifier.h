// Keeps one tenant's verdicts from taking the workers.
//
// Nearly every verdict takes about a microsecond, but no index rules out rules that are arranged against it, and then
// one can take milliseconds. Such verdicts are cached, since many connections differ only in their source port, and
// their cost is charged to the tenant, whose packets that need a verdict wait once it has used its share of the time.
// So is the cost of a packet's route lookups and of its search for a SNAT port (see visit_charge.h).
// Revalidations may use all free time instead, in slices between which the worker serves other packets.
// The cost is counted in visits and not measured, so the simulator stays deterministic. See journal/classifier.md.
#pragma once

#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "protocol/policy/verdict.h"

namespace epochwall::datapath {

enum class VerdictUse : uint8_t {
  kPacket,        // That has no entry's verdict to use.
  kRevalidation,  // Not limited by the tenant's share, so that a flood of opens cuts no established connection.
  kQuery,         // Not charged: queries have a share of their own.
};

class TenantClassifier {
 public:
  // Of one shard.
  struct CostlyTenants {
    absl::flat_hash_map<TenantId, Instant> last_times;  // Of each tenant's costly verdict, if recent.
    int shards_per_worker = 1;
  };

  // As policy::ComputeVerdict.
  policy::Verdict ComputeVerdict(Instant now, const policy::Scope& tenant, const policy::Port* initiator,
                                 const policy::Port* responder, const policy::Flow& flow, CostlyTenants& costly_tenants,
                                 VerdictUse use);
  // As policy::ComputeExternalVerdict.
  policy::Verdict ComputeExternalVerdict(Instant now, const policy::Scope& tenant, const policy::Port& port,
                                         const policy::Assignment* assignment, policy::Direction direction,
                                         const policy::Flow& flow, CostlyTenants& costly_tenants, VerdictUse use);
  // For a packet's work outside its verdicts. A count that is not costly is ignored.
  void ChargeVisits(Instant now, TenantId tenant, uint32_t visit_count, CostlyTenants& costly_tenants) {
    if (visit_count >= kMinCostlyVisitCount) [[unlikely]]
      ChargeShare(now, tenant, visit_count, costly_tenants);
  }
  // For work that established connections wait for.
  void ChargeSlice(Instant now, uint32_t visit_count, const CostlyTenants& costly_tenants);
  bool IsThrottled(Instant now) const { return now < ready_time_; }
  bool IsRevalidationThrottled(Instant now) const { return now == slice_time_ && slice_cost_ >= kMaxSliceCost; }
  // Gives held packets a slice of their own, once for each `now`, so that arriving packets cannot starve them.
  void StartReplaySlice(Instant now) {
    if (std::exchange(replay_time_, now) != now) slice_cost_ = {};
  }

 private:
  using Key = std::tuple<PortId, PortId, IpAddress, IpAddress, uint8_t, uint16_t>;
  struct CachedVerdict {
    policy::Verdict verdict;
    Epoch last_change;
  };

  // Below this a verdict costs about as much as receiving its packet.
  static constexpr uint32_t kMinCostlyVisitCount = 1024;
  static constexpr Duration kMaxSliceCost = 500us;

  void ChargeShare(Instant now, TenantId tenant, uint32_t visit_count, CostlyTenants& costly_tenants);

  // Returns the cached verdict, or else calls `compute` and charges its cost.
  template <typename Function>
  policy::Verdict FindOrComputeVerdict(Instant now, const policy::Scope& tenant, PortId initiator, PortId responder,
                                       const policy::Flow& flow, CostlyTenants& costly_tenants, VerdictUse use,
                                       Function compute);

  Instant ready_time_ = Instant::min();
  Instant slice_time_ = Instant::min();  // A worker reads the clock for each batch, so a later time starts a new slice.
  Instant replay_time_ = Instant::min();
  Duration slice_cost_{};
  absl::flat_hash_map<Key, CachedVerdict> costly_verdicts_;
};

}  // namespace epochwall::datapath
