#include "switch/pipeline/judgement.h"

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

Judgement ApplyStamp(const Judgement& own, Epoch stamp, Endpoint sender) {
  // A port never changes network, so no stamp can be right about two ports that differ in it.
  if (!IsStampAdopted(stamp, own.epoch) || own.verdict.reason == VerdictReason::kNetworkMismatch) return own;
  return {own.IsAllowed() ? own.verdict : policy::Verdict{VerdictReason::kAllowed}, stamp, sender};
}

}  // namespace epochwall::datapath
