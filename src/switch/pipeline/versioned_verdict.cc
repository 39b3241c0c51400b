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

VersionedVerdict ClassifyExternal(const Context& context, const LocalPort& port, const packet::Tuple& tuple,
                                  const policy::Assignment* assignment, bool is_initiator, VerdictUse use) {
  return {port.tenant_shard->classifier.ComputeExternalVerdict(
              context.now, *port.scope, *port.policy, assignment,
              is_initiator ? policy::Direction::kEgress : policy::Direction::kIngress,
              MakeFlow(is_initiator ? tuple : tuple.Reverse()), context.costly_tenants, use),
          port.GetAppliedEpoch(context)};
}

}  // namespace epochwall::datapath
