#include "protocol/policy/route_table.h"

#include <set>
#include <span>

#include "protocol/policy/visit_meter.h"

namespace epochwall::policy {

// A port's prefixes, which are sorted only if a lookup meets an extra route.
class OwnedPrefixes {
 public:
  explicit OwnedPrefixes(const Port& port) : port_(port) {}

  NetworkId network() const { return port_.network; }
  // The prefix that contains `address`, or else the next one above it, or null.
  const IpPrefix* FindAtOrAbove(const IpAddress& address) {
    if (prefixes_.empty()) SortPrefixes();
    const auto* const next = std::ranges::upper_bound(prefixes_, address, {}, &IpPrefix::address);
    if (next != prefixes_.begin() && std::prev(next)->Contains(address)) return std::prev(next);
    return next != prefixes_.end() ? next : nullptr;
  }

 private:
  void SortPrefixes() {
    prefixes_.assign(port_.addresses.begin(), port_.addresses.end());
    std::ranges::sort(prefixes_);
    size_t count = 0;
    for (const IpPrefix& prefix : prefixes_) {
      if (count == 0 || !prefixes_[count - 1].Contains(prefix.address)) prefixes_[count++] = prefix;
    }
    prefixes_.resize(count);
  }

  const Port& port_;
  absl::InlinedVector<IpPrefix, 4> prefixes_;  // Ascending and disjoint.
};

namespace {

constexpr uint32_t kVisitsPerSearch = 4;

// The routes of one length to `address`, by ascending next hop.
std::span<const Router::ExtraRoute> FindRoutes(const Router& router, const IpAddress& address, int length) {
  if (length > GetBitCount(address.family)) return {};
  VisitMeter::AddVisits(2 * kVisitsPerSearch);
  const auto [first, last] = std::ranges::equal_range(router.routes, IpPrefix::FromAddress(address, length), {},
                                                      &Router::ExtraRoute::destination);
  return {first, last};
}

size_t CountItems(const Router* router) { return router ? router->interfaces.size() + router->routes.size() : 0; }

std::set<NetworkId> ListNetworks(const Router* router) {
  std::set<NetworkId> networks;
  if (router == nullptr) return networks;
  for (const Router::Interface& interface : router->interfaces) networks.insert(interface.network);
  return networks;
}

}  // namespace

const Router::Interface* Router::FindInterface(const IpAddress& address) const {
  VisitMeter::AddVisits(kVisitsPerSearch);
  const auto next =
      std::ranges::upper_bound(interfaces, address, {}, [](const Interface& each) { return each.subnet.address; });
  return next != interfaces.begin() && std::prev(next)->subnet.Contains(address) ? &*std::prev(next) : nullptr;
}

const Router::Interface* Router::FindInterfaceToPort(OwnedPrefixes& port, const IpAddress& address) const {
  const auto find_on_network = [&](const IpAddress& each) {
    const Interface* const interface = FindInterface(each);
    return interface != nullptr && interface->network == port.network() ? interface : nullptr;
  };
  if (const Interface* const found = find_on_network(address)) return found;
  for (const int length : route_lengths) {
    // The next hops and the port's prefixes are both sorted, so each search skips what the other list lacks.
    const std::span<const ExtraRoute> matches = FindRoutes(*this, address, length);
    for (auto route = matches.begin(); route != matches.end();) {
      VisitMeter::AddVisits(kVisitsPerSearch);
      const IpPrefix* const prefix = port.FindAtOrAbove(route->next_hop);
      if (prefix == nullptr) break;
      if (route->next_hop < prefix->address) {
        route = std::ranges::lower_bound(route, matches.end(), prefix->address, {}, &ExtraRoute::next_hop);
      } else if (const Interface* const found = find_on_network(route++->next_hop)) {
        return found;
      }
    }
  }
  return nullptr;
}

void Router::VisitRoutes(const IpAddress& address, absl::FunctionRef<bool(const ExtraRoute&)> visit) const {
  for (const int length : route_lengths) {
    for (const ExtraRoute& route : FindRoutes(*this, address, length)) {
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
  OwnedPrefixes initiator_prefixes(initiator);
  OwnedPrefixes responder_prefixes(responder);
  VisitRouters(initiator.network, [&](const Router& router) {
    connects = router.FindInterfaceToPort(initiator_prefixes, flow.initiator_address) != nullptr &&
               router.FindInterfaceToPort(responder_prefixes, flow.responder_address) != nullptr;
    return !connects;
  });
  return connects;
}

std::optional<Route> RouteTable::FindRoute(const Port& source, const IpAddress& source_address,
                                           const IpAddress& destination) const {
  std::optional<Route> best;
  OwnedPrefixes prefixes(source);
  VisitRouters(source.network, [&](const Router& router) {
    const Router::Interface* const source_interface = router.FindInterfaceToPort(prefixes, source_address);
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

const Router::Interface* RouteTable::FindAttachedInterface(NetworkId network, const IpAddress& address) const {
  const Router::Interface* best = nullptr;
  VisitRouters(network, [&](const Router& router) {
    const Router::Interface* const interface = router.FindInterface(address);
    if (interface == nullptr || interface->network != network) return true;
    if (best == nullptr || interface->address == address) best = interface;
    return best->address != address;
  });
  return best;
}

bool RouteTable::HasRouteToNetwork(const Port& source, const IpAddress& source_address, const IpAddress& destination,
                                   absl::FunctionRef<bool(NetworkId)> matches) const {
  bool has_match = false;
  OwnedPrefixes prefixes(source);
  VisitRouters(source.network, [&](const Router& router) {
    if (router.FindInterfaceToPort(prefixes, source_address) == nullptr) return true;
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
