#include "control/inspection/missed_ports.h"

#include <fmt/format.h>

namespace epochwall::inspection {

void ReportMigrations(const policy::Store& store, TenantId tenant, Epoch epoch, Answers& answers) {
  if (store.applied_epoch() == epoch) return;
  for (const ScopeId id : tenant == TenantId{} ? store.ListScopes() : std::vector{tenant}) {
    const policy::Scope* const scope = store.FindScope(id);
    if (scope == nullptr) continue;
    scope->ports().VisitAll([&](const auto& entry) {
      const policy::Port& port = *entry.second;
      if (port.binding <= epoch || port.previous_host == HostNumber{} || port.host_number == HostNumber{}) return;
      answers.failures.try_emplace(port.host->host_id, "a port is migrating to it");
    });
  }
}

void ReportUnboundPorts(const Inspection& inspection, TenantId tenant, const proto::ConnectionFilter& filter,
                        Answers& answers) {
  const policy::Store& store = inspection.replicator().store();
  const policy::Scope* const scope = store.FindScope(tenant);
  if (scope == nullptr) return;
  const policy::Port* const selected_port = scope->FindPort(PortId{filter.port()});
  const NetworkId network = selected_port != nullptr ? selected_port->network : NetworkId{filter.network()};
  scope->ports().VisitAll([&](const auto& entry) {
    const policy::Port& port = *entry.second;
    if (port.host_number != HostNumber{} || (network != NetworkId{} && port.network != network)) return;
    const std::optional<policy::Placement> placement = store.FindPlacement(port.id);
    if (!placement) return;
    const policy::Host* holder = nullptr;
    // A deleted host stays listed until its lease has ended.
    for (const policy::Listing& listing : placement->holders) {
      if (holder == nullptr) holder = store.FindHost(listing.host);
    }
    if (holder == nullptr || answers.failures.contains(holder->host_id)) return;
    if (const auto resource = inspection.catalog().FindResource(inspection.caller(), ToNumber(port.id))) {
      answers.failures[holder->host_id] =
          fmt::format("it keeps the connections of unbound port {}; bind or delete that port", resource->id());
    }
  });
}

}  // namespace epochwall::inspection
