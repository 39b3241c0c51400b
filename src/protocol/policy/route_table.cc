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

bool Router::ReachesPort(const Port& port, const IpAddress& address) const {
  const auto is_on_network = [&](const IpAddress& each) {
    const Interface* const interface = FindInterface(each);
    return interface != nullptr && interface->network == port.network;
  };
  return is_on_network(address) || std::ranges::any_of(routes, [&](const ExtraRoute& route) {
           return route.destination.Contains(address) && is_on_network(route.next_hop) &&
                  port.OwnsAddress(route.next_hop);
         });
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
    connects =
        router.ReachesPort(initiator, flow.initiator_address) && router.ReachesPort(responder, flow.responder_address);
    return !connects;
  });
  return connects;
}

std::optional<Route> RouteTable::FindRoute(const Port& source, const IpAddress& source_address,
                                           const IpAddress& destination) const {
  std::optional<Route> best;
  VisitRouters(source.network, [&](const Router& router) {
    if (!router.ReachesPort(source, source_address)) return true;
    const auto add_candidate = [&](const IpAddress& next_hop, const IpPrefix* prefix) {
      const Router::Interface* const interface = router.FindInterface(next_hop);
      if (interface == nullptr) return;
      const int length = (prefix ? *prefix : interface->subnet).length;
      if (!best || length > best->prefix_length) best = Route{interface, next_hop, length};
    };
    add_candidate(destination, nullptr);
    for (const Router::ExtraRoute& route : router.routes) {
      if (route.destination.Contains(destination)) add_candidate(route.next_hop, &route.destination);
    }
    return true;
  });
  return best;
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
