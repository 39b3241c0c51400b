#include "datapath/judgement.h"

namespace epochwall::datapath {

using policy::VerdictReason;

Refusal Judgement::GetRefusal() const {
  switch (verdict.reason) {
    case VerdictReason::kPortMissing:
      return {DropReason::kUnknownPort};
    case VerdictReason::kNetworkMismatch:
      return {DropReason::kNetworkMismatch};
    case VerdictReason::kEgressDenyRule:
      return {DropReason::kPolicyDenied, verdict.egress_rule};
    case VerdictReason::kIngressDenyRule:
      return {DropReason::kPolicyDenied, verdict.ingress_rule};
    default:
      return {DropReason::kPolicyDenied};
  }
}

Judgement Judge(const Context& context, const LocalPort& port, const packet::Tuple& tuple, const policy::Port* remote,
                bool is_initiator) {
  const policy::Port* initiator = is_initiator ? port.policy : remote;
  const policy::Port* responder = is_initiator ? remote : port.policy;
  const policy::Flow flow = MakeFlow(is_initiator ? tuple : tuple.Reverse());
  Judgement result{policy::ComputeVerdict(initiator, responder, flow), context.GetAppliedEpoch()};
  if (remote == nullptr) return result;
  result.peer = remote->host->tunnel;
  if (EPOCHWALL_IS_MUTANT("mutant_per_half") && result.verdict.reason >= VerdictReason::kNoEgressRule) {
    const auto direction = is_initiator ? policy::Direction::kEgress : policy::Direction::kIngress;
    result.verdict = policy::ComputeHalfVerdict(direction, *initiator, *responder, flow);
  }
  return result;
}

Judgement ApplyStamp(const Judgement& own, Epoch stamp, Endpoint sender) {
  // A port never changes network, so no stamp can be right about two ports that differ in it.
  if (!IsStampAdopted(stamp, own.epoch) || own.verdict.reason == VerdictReason::kNetworkMismatch) return own;
  return {own.IsAllowed() ? own.verdict : policy::Verdict{VerdictReason::kAllowed}, stamp, sender};
}

}  // namespace epochwall::datapath
