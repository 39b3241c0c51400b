#include "switch/pipeline/versioned_verdict.h"

namespace epochwall::datapath {

using policy::VerdictReason;

PacketDisposition VersionedVerdict::GetDenial() const {
  switch (verdict.reason) {
    case VerdictReason::kPortMissing:
      return {DropReason::kUnknownPort};
    case VerdictReason::kNetworkMismatch:
      return {DropReason::kNetworkMismatch};
    case VerdictReason::kNoRouter:
      return {DropReason::kNoRoute};
    case VerdictReason::kEgressDenyRule:
      return {DropReason::kPolicyDenied, verdict.egress_rule};
    case VerdictReason::kIngressDenyRule:
      return {DropReason::kPolicyDenied, verdict.ingress_rule};
    default:
      return {DropReason::kPolicyDenied};
  }
}

}  // namespace epochwall::datapath
