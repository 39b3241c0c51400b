#include "protocol/policy/receivers.h"

namespace epochwall::policy {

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

}  // namespace epochwall::policy
