// Keeps one tenant's verdicts from taking the workers.
//
// Nearly every verdict takes about a microsecond, but no index rules out rules that are arranged against it, and then
// one can take milliseconds. Such verdicts are cached, since many connections differ only in their source port, and
// their cost is charged to the tenant, whose packets that need a verdict wait once it has used its share of the time.
// The cost is counted in visits and not measured, so the simulator stays deterministic. See journal/classifier.md.
#pragma once

#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "protocol/policy/verdict.h"

namespace epochwall::datapath {

enum class VerdictUse : uint8_t {
  kPacket,        // That has no entry's verdict to use.
  kRevalidation,  // Comes first within the tenant's share, so that a flood of opens cuts no established connection.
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
  policy::Verdict ComputeVerdict(Instant now, const policy::Port* initiator, const policy::Port* responder,
                                 const policy::Flow& flow, CostlyTenants& costly_tenants, VerdictUse use);
  bool IsThrottled(Instant now) const { return now < ready_time_; }
  bool IsRevalidationThrottled(Instant now) const { return now < revalidation_ready_time_; }

 private:
  using Key = std::tuple<PortId, PortId, IpAddress, IpAddress, uint8_t, uint16_t>;
  struct CachedVerdict {
    policy::Verdict verdict;
    Epoch last_change;
  };

  Instant ready_time_ = Instant::min();
  Instant revalidation_ready_time_ = Instant::min();
  absl::flat_hash_map<Key, CachedVerdict> costly_verdicts_;
};

}  // namespace epochwall::datapath
