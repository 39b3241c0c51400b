#include "protocol/policy/verdict.h"

#include <array>

#include "protocol/policy/assignment_number.h"
#include "protocol/policy/receivers.h"

namespace epochwall::policy {
namespace {

VerdictReason CheckPorts(const Scope& tenant, const Port* initiator, const Port* responder, const Flow& flow) {
  if (!initiator || !responder) return VerdictReason::kPortMissing;
  if (initiator->network != responder->network && !tenant.route_table().ConnectsPorts(*initiator, *responder, flow))
    return VerdictReason::kNoRouter;
  if (initiator->disabled || responder->disabled) return VerdictReason::kPortDisabled;
  if (!initiator->OwnsAddress(flow.initiator_address) || !responder->OwnsAddress(flow.responder_address)) {
    return VerdictReason::kAddressNotOwned;
  }
  return VerdictReason::kAllowed;
}

// Records in `verdict` the deciding rule of one direction, and the reason if it denies.
void ApplyRules(const Scope& tenant, Direction direction, const Port& initiator, const Port& responder,
                const Flow& flow, Verdict& verdict) {
  const bool is_egress = direction == Direction::kEgress;
  const Port& local = is_egress ? initiator : responder;
  const Port& remote = is_egress ? responder : initiator;
  if (local.port_security_disabled) return;
  const RuleMatch rule = tenant.FindMatch({direction, MakeServiceKey(flow.protocol, flow.service), local, remote,
                                           is_egress ? flow.responder_address : flow.initiator_address});
  verdict.visit_count += rule.visit_count;
  if (rule.id == RuleId{}) {
    verdict.reason = is_egress ? VerdictReason::kNoEgressRule : VerdictReason::kNoIngressRule;
    return;
  }
  (is_egress ? verdict.egress_rule : verdict.ingress_rule) = rule.id;
  if (rule.deny) verdict.reason = is_egress ? VerdictReason::kEgressDenyRule : VerdictReason::kIngressDenyRule;
}

}  // namespace

std::string_view GetReasonName(VerdictReason reason) {
  static constexpr std::array<std::string_view, 10> kNames = {
      "allowed",        "port_missing",     "network_mismatch", "port_disabled",     "address_not_owned",
      "no_egress_rule", "egress_deny_rule", "no_ingress_rule",  "ingress_deny_rule", "no_router"};
  const auto index = static_cast<size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

[[gnu::flatten]] Verdict ComputeVerdict(const Port* initiator, const Port* responder, const Flow& flow) {
  if (!initiator || !responder) return {VerdictReason::kPortMissing};
  if (initiator->tenant != responder->tenant) return {VerdictReason::kNetworkMismatch};
  return ComputeVerdictInScope(*initiator->tenant, initiator, responder, flow);
}

Verdict ComputeVerdictInScope(const Scope& tenant, const Port* initiator, const Port* responder, const Flow& flow) {
  Verdict verdict{.reason = CheckPorts(tenant, initiator, responder, flow)};
  if (verdict.IsAllowed()) ApplyRules(tenant, Direction::kEgress, *initiator, *responder, flow, verdict);
  if (verdict.IsAllowed()) ApplyRules(tenant, Direction::kIngress, *initiator, *responder, flow, verdict);
  return verdict;
}

Verdict ComputeVerdictInScope(const Scope& tenant, PortId initiator, PortId responder, const Flow& flow) {
  const auto compute_external_verdict = [&](PortId port, PortId assignment, Direction direction) {
    return ComputeExternalVerdict(tenant, tenant.FindPort(port), tenant.assignment_table().Find(ToNumber(assignment)),
                                  direction, flow);
  };
  if (IsAssignment(responder)) return compute_external_verdict(initiator, responder, Direction::kEgress);
  if (IsAssignment(initiator)) return compute_external_verdict(responder, initiator, Direction::kIngress);
  return ComputeVerdictInScope(tenant, tenant.FindPort(initiator), tenant.FindPort(responder), flow);
}

Verdict ComputeExternalVerdict(const Scope& tenant, const Port* port, const Assignment* assignment, Direction direction,
                               const Flow& flow) {
  if (!port || !assignment) return {VerdictReason::kPortMissing};
  const bool is_egress = direction == Direction::kEgress;
  const IpAddress& address = is_egress ? flow.initiator_address : flow.responder_address;
  if (assignment->network != port->network || !assignment->HasPrivateAddress(address) ||
      (assignment->IsBlock() && !is_egress) || !IsCarried(tenant, *assignment))
    return {VerdictReason::kNoRouter};
  // A TCP connection cannot move to another peer, so it continues. Any other flow yields to a private destination.
  if (flow.protocol != IPPROTO_TCP) {
    const ReceiverQuery query{tenant, *port, address, is_egress ? flow.responder_address : flow.initiator_address};
    if (!(is_egress ? IsRoutedOutside(query) : IsOutsideAddress(query))) return {VerdictReason::kNoRouter};
  }
  if (port->disabled) return {VerdictReason::kPortDisabled};
  if (!port->OwnsAddress(address)) return {VerdictReason::kAddressNotOwned};
  const Port outside;
  Verdict verdict{.reason = VerdictReason::kAllowed};
  ApplyRules(tenant, direction, is_egress ? *port : outside, is_egress ? outside : *port, flow, verdict);
  return verdict;
}

}  // namespace epochwall::policy
