#include "switch/pipeline/tenant_classifier.h"

#include "protocol/policy/scope.h"
#include "protocol/policy/visit_meter.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kTimePerVisit = 8ns;
// Tenants divide a quarter of the workers' time for their costly verdicts, which they use in bursts of 0.5 ms.
constexpr int kInverseTimeShare = 4;
constexpr Duration kBurstCredit = kInverseTimeShare * 500us;
constexpr Duration kCostlyTenantTimeout = 1s;
constexpr size_t kMaxCachedVerdictCount = 7168;  // Fills a table of 8,192 slots, about 1 MB.

}  // namespace

template <typename Function>
policy::Verdict TenantClassifier::FindOrComputeVerdict(Instant now, const policy::Scope& tenant, PortId initiator,
                                                       PortId responder, const policy::Flow& flow,
                                                       CostlyTenants& costly_tenants, VerdictUse use,
                                                       Function compute) {
  const auto make_key = [&] {
    return Key(initiator, responder, flow.initiator_address, flow.responder_address, flow.protocol, flow.service);
  };
  if (!costly_verdicts_.empty()) {
    const auto found = costly_verdicts_.find(make_key());
    if (found != costly_verdicts_.end() && found->second.last_change == tenant.last_change()) {
      return found->second.verdict;
    }
  }
  const policy::VisitMeter meter;
  policy::Verdict verdict = compute();
  verdict.visit_count += meter.TakeVisits();
  if (verdict.visit_count < kMinCostlyVisitCount) return verdict;
  if (costly_verdicts_.size() >= kMaxCachedVerdictCount) costly_verdicts_.clear();
  costly_verdicts_[make_key()] = {verdict, tenant.last_change()};
  if (use == VerdictUse::kRevalidation) ChargeSlice(now, verdict.visit_count, costly_tenants);
  if (use == VerdictUse::kPacket) ChargeShare(now, tenant.id(), verdict.visit_count, costly_tenants);
  return verdict;
}

void TenantClassifier::ChargeSlice(Instant now, uint32_t visit_count, const CostlyTenants& costly_tenants) {
  if (std::exchange(slice_time_, now) != now) slice_cost_ = {};
  slice_cost_ += kTimePerVisit * visit_count * costly_tenants.shards_per_worker;
}

void TenantClassifier::ChargeShare(Instant now, TenantId tenant, uint32_t visit_count, CostlyTenants& costly_tenants) {
  const Duration cost = kTimePerVisit * visit_count * costly_tenants.shards_per_worker;
  costly_tenants.last_times[tenant] = now;
  absl::erase_if(costly_tenants.last_times, [&](const auto& each) { return each.second + kCostlyTenantTimeout < now; });
  ready_time_ =
      std::max(ready_time_, now - kBurstCredit) + cost * kInverseTimeShare * std::ssize(costly_tenants.last_times);
}

policy::Verdict TenantClassifier::ComputeVerdict(Instant now, const policy::Scope& tenant,
                                                 const policy::Port* initiator, const policy::Port* responder,
                                                 const policy::Flow& flow, CostlyTenants& costly_tenants,
                                                 VerdictUse use) {
  if (initiator == nullptr || responder == nullptr) return {policy::VerdictReason::kPortMissing};
  if (initiator->tenant != responder->tenant) return {policy::VerdictReason::kNetworkMismatch};
  return FindOrComputeVerdict(now, tenant, initiator->id, responder->id, flow, costly_tenants, use,
                              [&] { return policy::ComputeVerdictInScope(tenant, initiator, responder, flow); });
}

policy::Verdict TenantClassifier::ComputeExternalVerdict(Instant now, const policy::Scope& tenant,
                                                         const policy::Port& port, const policy::Assignment* assignment,
                                                         policy::Direction direction, const policy::Flow& flow,
                                                         CostlyTenants& costly_tenants, VerdictUse use) {
  if (assignment == nullptr) return {policy::VerdictReason::kPortMissing};
  const bool is_egress = direction == policy::Direction::kEgress;
  const PortId outside{assignment->number};
  return FindOrComputeVerdict(
      now, tenant, is_egress ? port.id : outside, is_egress ? outside : port.id, flow, costly_tenants, use,
      [&] { return policy::ComputeExternalVerdict(tenant, &port, assignment, direction, flow); });
}

}  // namespace epochwall::datapath
