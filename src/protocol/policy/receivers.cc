#include "protocol/policy/receivers.h"

namespace epochwall::policy {
namespace {

// Excludes the unspecified, loopback, link-local, multicast and reserved ranges.
bool IsRoutableAddress(const IpAddress& address) {
  if (address.family == IpFamily::kV6)
    return address.high >> 61 == 1 || address.high >> 57 == 0x7e || address.high >> 32 == 0x64ff9b;
  const uint64_t first_byte = address.low >> 24;
  return first_byte != 0 && first_byte != 127 && first_byte < 224 && address.low >> 16 != 0xa9fe;
}

// The extra routes of length 0 that apply to a destination.
struct DefaultRoute {
  std::optional<Route> route;
  bool is_disabled = false;  // One has its next hop behind a disabled interface.
};

// Nothing unless IsOutsideAddress.
std::optional<DefaultRoute> FindDefaultRoute(const ReceiverQuery& query) {
  const auto& [tenant, source, source_address, destination] = query;
  if (!IsRoutableAddress(destination)) return std::nullopt;
  const std::optional<Route> route = tenant.route_table().FindRoute(source, source_address, destination);
  const Port* const owner = tenant.FindPortByAddress(source.network, destination);
  const int disabled_length = tenant.route_table().GetDisabledRouteLength(source.network, source_address, destination);
  if ((route && route->prefix_length > 0) || (owner != nullptr && GetMatchLength(*owner, destination) > 0) ||
      disabled_length > 0)
    return std::nullopt;
  return DefaultRoute{route, disabled_length == 0};
}

}  // namespace

std::optional<Route> FindSelectedRoute(const ReceiverQuery& query) {
  const auto& [tenant, source, source_address, destination] = query;
  if (!tenant.route_table().HasInterfaces()) return std::nullopt;
  const std::optional<Route> route = tenant.route_table().FindRoute(source, source_address, destination);
  const Port* const local_owner = route ? tenant.FindPortByAddress(source.network, destination) : nullptr;
  return local_owner != nullptr && GetMatchLength(*local_owner, destination) > route->prefix_length ? std::nullopt
                                                                                                    : route;
}

const Port* FindReceiver(const ReceiverQuery& query) {
  const std::optional<Route> route = FindSelectedRoute(query);
  if (!route) return query.tenant.FindPortByAddress(query.source.network, query.destination);
  return route->IsToRouter() ? nullptr : query.tenant.FindPortByAddress(route->interface->network, route->next_hop);
}

bool IsSoleReceiver(const ReceiverQuery& query, const Port& port) {
  const std::optional<Route> route = FindSelectedRoute(query);
  if (!route) return port.network == query.source.network && query.tenant.IsSoleOwner(port, query.destination);
  return !route->IsToRouter() && port.network == route->interface->network &&
         query.tenant.IsSoleOwner(port, route->next_hop);
}

bool HasOtherReceiver(const ReceiverQuery& query, PortId excluded) {
  const auto has_owner = [&](NetworkId network) {
    return query.tenant.HasOtherOwner(network, query.destination, excluded);
  };
  return has_owner(query.source.network) ||
         query.tenant.route_table().HasRouteToNetwork(query.source, query.source_address, query.destination, has_owner);
}

bool CanReceiveFrom(const ReceiverQuery& query, const Port* port) {
  return CanReceive(port, query.destination) &&
         (port->network == query.source.network ||
          query.tenant.route_table().ConnectsPorts(query.source, *port, {query.source_address, query.destination}));
}

bool IsOutsideAddress(const ReceiverQuery& query) { return FindDefaultRoute(query).has_value(); }

bool IsRoutedOutside(const ReceiverQuery& query) {
  const std::optional<DefaultRoute> found = FindDefaultRoute(query);
  if (!found) return false;
  if (!found->route) return !found->is_disabled;
  const Port* const next_hop = query.tenant.FindPortByAddress(found->route->interface->network, found->route->next_hop);
  return next_hop != nullptr && next_hop->id == query.source.id;
}

bool IsCarried(const Scope& tenant, const Assignment& assignment) {
  const RouteTable& routes = tenant.route_table();
  const IpAddress& address = assignment.private_address;
  if (assignment.IsBlock()) return !routes.SuspendsSnat(assignment.public_address, assignment.network, address);
  // A router with thousands of floating IPs is disabled before `is_suspended` is set in all of them.
  return !assignment.is_suspended && (routes.GetDisabledRouteLength(assignment.network, address, address) < 0 ||
                                      routes.FindAttachedInterface(assignment.network, address) != nullptr);
}

const Assignment* FindOutboundAssignment(const ReceiverQuery& query) {
  const Assignment* const assignment =
      query.tenant.assignment_table().FindByPrivateAddress(query.source.network, query.source_address);
  return assignment != nullptr && IsCarried(query.tenant, *assignment) && IsRoutedOutside(query) ? assignment : nullptr;
}

}  // namespace epochwall::policy
