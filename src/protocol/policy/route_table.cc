#include "protocol/policy/route_table.h"

#include <set>

namespace epochwall::policy {
namespace {

size_t CountItems(const Router* router) { return router ? router->interfaces.size() + router->routes.size() : 0; }

std::set<NetworkId> ListNetworks(const Router* router) {
  std::set<NetworkId> networks;
  if (router == nullptr) return networks;
  for (const Router::Interface& interface : router->interfaces) networks.insert(interface.network);
  return networks;
}

}  // namespace

const Router::Interface* Router::FindInterface(const IpAddress& address) const {
  const auto next =
      std::ranges::upper_bound(interfaces, address, {}, [](const Interface& each) { return each.subnet.address; });
  return next != interfaces.begin() && std::prev(next)->subnet.Contains(address) ? &*std::prev(next) : nullptr;
}

const Router::Interface* Router::FindInterfaceToPort(const Port& port, const IpAddress& address) const {
  const auto find_on_network = [&](const IpAddress& each) {
    const Interface* const interface = FindInterface(each);
    return interface != nullptr && interface->network == port.network ? interface : nullptr;
  };
  const Interface* found = find_on_network(address);
  if (found != nullptr) return found;
  VisitRoutes(address, [&](const ExtraRoute& route) {
    if (port.OwnsAddress(route.next_hop)) found = find_on_network(route.next_hop);
    return found == nullptr;
  });
  return found;
}

void Router::VisitRoutes(const IpAddress& address, absl::FunctionRef<bool(const ExtraRoute&)> visit) const {
  for (const int length : route_lengths) {
    if (length > GetBitCount(address.family)) continue;
    for (const ExtraRoute& route :
         std::ranges::equal_range(routes, IpPrefix::FromAddress(address, length), {}, &ExtraRoute::destination)) {
      if (!visit(route)) return;
    }
  }
}

void Router::BuildIndexes() {
  std::ranges::sort(interfaces, {}, &Interface::subnet);
  std::ranges::sort(routes);
  std::set<uint8_t> lengths;
  for (const ExtraRoute& route : routes) lengths.insert(route.destination.length);
  route_lengths.assign(lengths.rbegin(), lengths.rend());
}

// In ascending order, until `visit` returns false.
template <typename Function>
void RouteTable::VisitRouters(NetworkId network, Function visit) const {
  attachments_.VisitFrom({network, 0},
                         [&](const auto& entry) { return entry.first.first == network && visit(*entry.second); });
}

bool RouteTable::ConnectsPorts(const Port& initiator, const Port& responder, const Flow& flow) const {
  bool connects = false;
  VisitRouters(initiator.network, [&](const Router& router) {
    connects = router.FindInterfaceToPort(initiator, flow.initiator_address) != nullptr &&
               router.FindInterfaceToPort(responder, flow.responder_address) != nullptr;
    return !connects;
  });
  return connects;
}

std::optional<Route> RouteTable::FindRoute(const Port& source, const IpAddress& source_address,
                                           const IpAddress& destination) const {
  std::optional<Route> best;
  VisitRouters(source.network, [&](const Router& router) {
    const Router::Interface* const source_interface = router.FindInterfaceToPort(source, source_address);
    if (source_interface == nullptr) return true;
    const auto add_candidate = [&](const Router::Interface* interface, const IpAddress& next_hop, int length) {
      if (!best || length > best->prefix_length) best = Route{source_interface, interface, next_hop, length};
    };
    if (const Router::Interface* const attached = router.FindInterface(destination)) {
      add_candidate(attached, destination,
                    attached->address == destination ? Route::kRouterAddressLength : attached->subnet.length);
      if (attached->network == source.network) return true;
    }
    router.VisitRoutes(destination, [&](const Router::ExtraRoute& route) {
      const Router::Interface* const interface = router.FindInterface(route.next_hop);
      if (interface != nullptr) add_candidate(interface, route.next_hop, route.destination.length);
      return interface == nullptr;
    });
    return true;
  });
  return best;
}

bool RouteTable::HasRouteToNetwork(const Port& source, const IpAddress& source_address, const IpAddress& destination,
                                   absl::FunctionRef<bool(NetworkId)> matches) const {
  bool has_match = false;
  VisitRouters(source.network, [&](const Router& router) {
    if (router.FindInterfaceToPort(source, source_address) == nullptr) return true;
    const auto check_next_hop = [&](const IpAddress& next_hop) {
      const Router::Interface* const interface = router.FindInterface(next_hop);
      has_match = interface != nullptr && matches(interface->network);
      return !has_match;
    };
    if (check_next_hop(destination))
      router.VisitRoutes(destination, [&](const Router::ExtraRoute& route) { return check_next_hop(route.next_hop); });
    return !has_match;
  });
  return has_match;
}

bool RouteTable::ApplyChanges(const Changes& changes, WorkBudget& budget) {
  bool has_changed = false;
  for (const auto& [number, router] : changes) {
    const auto* const found = routers_.Find(number);
    const std::shared_ptr<const Router> old_router = found ? found->second : nullptr;
    if (old_router && router ? *old_router == *router : old_router == router) continue;
    budget.ChargeChanges(CountItems(old_router.get()) + CountItems(router.get()));
    ReplaceRouter(number, old_router.get(), router);
    has_changed = true;
  }
  return has_changed;
}

void RouteTable::ReplaceRouter(uint64_t number, const Router* old_router, const std::shared_ptr<const Router>& router) {
  std::vector<Attachment> erasures;
  std::vector<std::pair<Attachment, const Router*>> puts;
  for (const NetworkId network : ListNetworks(old_router)) erasures.emplace_back(network, number);
  for (const NetworkId network : ListNetworks(router.get()))
    puts.emplace_back(Attachment(network, number), router.get());
  attachments_.Update(erasures, puts);
  const Changes::value_type put(number, router);
  routers_.Update({&number, 1}, {&put, router ? size_t{1} : 0});
  item_count_ += CountItems(router.get()) - CountItems(old_router);
}

}  // namespace epochwall::policy
