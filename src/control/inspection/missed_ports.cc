#include "control/inspection/missed_ports.h"

#include <fmt/format.h>

namespace epochwall::inspection {
namespace {

struct UnboundPort {
  const policy::Port* port;
  const policy::Host* holder;
};

// Every connection that matches `filter` has an end for which this holds.
bool IsSelected(const proto::ConnectionFilter& filter, const policy::Port& port) {
  if (filter.port() != 0) return port.id == PortId{filter.port()};
  return filter.network() == 0 || port.network == NetworkId{filter.network()};
}

// Those whose entries a holder keeps.
std::vector<UnboundPort> ListUnboundPorts(const policy::Store& store, const policy::Scope& scope) {
  std::vector<UnboundPort> ports;
  scope.ports().VisitAll([&](const auto& entry) {
    const policy::Port& port = *entry.second;
    if (port.host_number != HostNumber{}) return;
    const std::optional<policy::Placement> placement = store.FindPlacement(port.id);
    if (!placement) return;
    // A deleted host stays listed until its lease has ended.
    for (const policy::Listing& listing : placement->holders) {
      if (const policy::Host* const holder = store.FindHost(listing.host)) return ports.push_back({&port, holder});
    }
  });
  return ports;
}

void ReportPorts(const Inspection& inspection, std::span<const UnboundPort> ports, Answers& answers) {
  for (const auto& [port, holder] : ports) {
    if (answers.failures.contains(holder->host_id)) continue;
    if (const auto resource = inspection.catalog().FindResource(inspection.caller(), ToNumber(port->id))) {
      answers.failures[holder->host_id] =
          fmt::format("it keeps the connections of unbound port {}; bind or delete that port", resource->id());
    }
  }
}

}  // namespace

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
  // The other end may be in any network, because an entry outlives the router that it has crossed.
  bool has_selected_end = false;
  scope->ports().VisitAll([&](const auto& entry) {
    const policy::Port& port = *entry.second;
    has_selected_end = has_selected_end || (IsSelected(filter, port) && store.FindPlacement(port.id));
  });
  if (has_selected_end) ReportPorts(inspection, ListUnboundPorts(store, *scope), answers);
}

void ReportUnlistedPorts(const Inspection& inspection, TenantId tenant, const proto::ConnectionFilter& filter,
                         Answers& answers) {
  const policy::Store& store = inspection.replicator().store();
  for (const ScopeId id : tenant == TenantId{} ? store.ListScopes() : std::vector{tenant}) {
    const policy::Scope* const scope = store.FindScope(id);
    if (scope == nullptr) continue;
    std::vector<UnboundPort> ports = ListUnboundPorts(store, *scope);
    // The other end is another unbound port, or the outside.
    if (ports.size() == 1 && !scope->HasAssignments()) continue;
    std::erase_if(ports, [&](const UnboundPort& each) { return !IsSelected(filter, *each.port); });
    ReportPorts(inspection, ports, answers);
  }
}

}  // namespace epochwall::inspection
