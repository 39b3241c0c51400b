// The whole-connection verdict: a pure function of one epoch's policy and the connection.
//
// Both switches of a connection compute all of it, for packets in both directions. Checking egress on one host and
// ingress on the other would combine two epochs and admit connections that neither epoch allows.
#pragma once

#include <string_view>

#include "protocol/policy/model.h"

namespace epochwall::policy {

struct Assignment;

enum class VerdictReason : uint8_t {
  kAllowed,
  kPortMissing,
  kNetworkMismatch,  // The ports belong to two tenants.
  kPortDisabled,
  kAddressNotOwned,
  kNoEgressRule,
  kEgressDenyRule,
  kNoIngressRule,
  kIngressDenyRule,
  kNoRouter,  // No router joins the two addresses.
};

// A stable snake_case name, such as "no_ingress_rule".
std::string_view GetReasonName(VerdictReason reason);

struct Verdict {
  bool IsAllowed() const { return reason == VerdictReason::kAllowed; }
  bool operator==(const Verdict& other) const {
    return reason == other.reason && egress_rule == other.egress_rule && ingress_rule == other.ingress_rule;
  }

  VerdictReason reason = VerdictReason::kPortMissing;
  // The deciding rules. 0 if no rule matched, the port has no port security, or an earlier check denied.
  RuleId egress_rule{};
  RuleId ingress_rule{};
  uint32_t visit_count = 0;  // What it cost: see RuleMatch.
};

// A null port is one that does not exist.
Verdict ComputeVerdict(const Port* initiator, const Port* responder, const Flow& flow);
// For ports of `tenant`, which may be a copy: Port::tenant is not read.
Verdict ComputeVerdictInScope(const Scope& tenant, const Port* initiator, const Port* responder, const Flow& flow);
// The same by numbers, one of which may be an assignment's.
Verdict ComputeVerdictInScope(const Scope& tenant, PortId initiator, PortId responder, const Flow& flow);
// For a connection between `port` and the outside, which is in no security group. `flow` is untranslated. `direction`
// is kEgress if the port opened it. A null `port` or `assignment` is one that does not exist.
Verdict ComputeExternalVerdict(const Scope& tenant, const Port* port, const Assignment* assignment, Direction direction,
                               const Flow& flow);

}  // namespace epochwall::policy
