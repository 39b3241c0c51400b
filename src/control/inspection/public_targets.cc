#include "control/inspection/public_targets.h"

#include <fmt/format.h>

namespace epochwall::inspection {
namespace {

// A controller's scopes have no address index, so this builds one of the candidates.
PortId FindOwner(const policy::Scope& tenant, NetworkId network, const IpAddress& address) {
  std::vector<const policy::Port*> candidates;
  tenant.ports().VisitAll([&](const auto& entry) {
    const policy::Port& port = *entry.second;
    if (port.network == network && policy::GetMatchLength(port, address) >= 0) candidates.push_back(&port);
  });
  policy::AddressIndex index;
  index.Update({}, candidates);
  const policy::Port* const owner = index.Find(network, address);
  return owner != nullptr && owner->host_number != HostNumber{} ? owner->id : PortId{};
}

}  // namespace

std::vector<PublicTarget> ListPublicTargets(const Inspection& inspection, TenantId tenant, const IpAddress& address6,
                                            absl::FunctionRef<bool(const policy::Assignment&)> is_selected) {
  const policy::Store& store = inspection.replicator().store();
  std::vector<PublicTarget> targets;
  for (const ScopeId id : tenant == TenantId{} ? store.ListScopes() : std::vector{tenant}) {
    const policy::Scope* const scope = store.FindScope(id);
    if (scope == nullptr) continue;
    scope->assignment_table().assignments().VisitAll([&](const auto& entry) {
      const policy::Assignment& assignment = entry.second;
      if (assignment.IsBlock() || !is_selected(assignment)) return;
      const IpAddress address = assignment.IsTranslated() ? assignment.private_address : address6;
      targets.push_back({FindOwner(*scope, assignment.network, address), address});
    });
  }
  return targets;
}

std::optional<PublicTarget> FindPublicTarget(const Inspection& inspection, const IpAddress& address) {
  const std::vector<PublicTarget> targets =
      ListPublicTargets(inspection, inspection.caller().IsOperator() ? TenantId{} : inspection.caller().tenant, address,
                        [&](const policy::Assignment& assignment) { return assignment.HasPublicAddress(address); });
  return targets.empty() ? std::nullopt : std::optional(targets.front());
}

std::string ExplainMissingTarget(const Inspection& inspection, const IpAddress& address) {
  const policy::Store& store = inspection.replicator().store();
  if (const std::optional<PublicTarget> target = FindPublicTarget(inspection, address)) {
    return fmt::format("No bound port has {}, so a gateway drops the packet as no_route.",
                       target->private_address.ToString());
  }
  if (std::ranges::none_of(store.ListPublicPrefixes(),
                           [&](const IpPrefix& prefix) { return prefix.Contains(address); }))
    return "";
  if (inspection.caller().IsOperator()) {
    return fmt::format("{} is an unassigned or a SNAT address, so a new connection is dropped as no_assignment.",
                       address.ToString());
  }
  // A project must not learn which addresses others have.
  return fmt::format(
      "{} is a public address of this cluster, but no floating IP or routed address of the project. Whether the packet "
      "arrives was not traced: it does only if another project has the address and allows it.",
      address.ToString());
}

}  // namespace epochwall::inspection
