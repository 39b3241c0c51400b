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

size_t CountItems(const Router* router) {
  if (router == nullptr) return 0;
  return router->interfaces.size() + router->disabled_interfaces.size() + router->routes.size() +
         router->snat_addresses.size() + router->released_snat_addresses.size();
}

std::set<NetworkId> ListNetworks(const Router& router) {
  std::set<NetworkId> networks;
  for (const Router::Interface& interface : router.interfaces) networks.insert(interface.network);
  return networks;
}

std::set<NetworkId> ListNetworksIfPartlyDisabled(const Router& router) {
  if (router.disabled_interfaces.empty()) return {};
  std::set<NetworkId> networks = ListNetworks(router);
  for (const Router::Interface& interface : router.disabled_interfaces) networks.insert(interface.network);
  return networks;
}

std::set<IpAddress> ListSnatAddresses(const Router& router) {
  std::set<IpAddress> addresses(router.snat_addresses.begin(), router.snat_addresses.end());
  addresses.insert(router.released_snat_addresses.begin(), router.released_snat_addresses.end());
  return addresses;
}

// Either router may be null.
template <typename Key>
void ReplaceInIndex(const Router* old_router, const Router* router, std::set<Key> (*list_keys)(const Router&),
                    PersistentMap<std::pair<Key, uint64_t>, const Router*>& index) {
  std::vector<std::pair<Key, uint64_t>> erasures;
  std::vector<std::pair<std::pair<Key, uint64_t>, const Router*>> puts;
  if (old_router != nullptr) {
    for (const Key& key : list_keys(*old_router)) erasures.emplace_back(key, old_router->number);
  }
  if (router != nullptr) {
    for (const Key& key : list_keys(*router)) puts.emplace_back(std::pair(key, router->number), router);
  }
  index.Update(erasures, puts);
}

const Router::Interface* FindBySubnet(const std::vector<Router::Interface>& interfaces, const IpAddress& address) {
  VisitMeter::AddVisits(kVisitsPerSearch);
  const auto next = std::ranges::upper_bound(interfaces, address, {},
                                             [](const Router::Interface& each) { return each.subnet.address; });
  return next != interfaces.begin() && std::prev(next)->subnet.Contains(address) ? &*std::prev(next) : nullptr;
}

}  // namespace

const Router::Interface* Router::FindInterface(const IpAddress& address) const {
  return FindBySubnet(interfaces, address);
}

const Router::Interface* Router::FindDisabledInterface(const IpAddress& address) const {
  return FindBySubnet(disabled_interfaces, address);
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
  std::ranges::sort(disabled_interfaces, {}, &Interface::subnet);
  std::ranges::sort(released_snat_addresses);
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

int RouteTable::GetDisabledRouteLength(NetworkId network, const IpAddress& source_address,
                                       const IpAddress& destination) const {
  int length = -1;
  disabled_attachments_.VisitFrom({network, 0}, [&](const auto& entry) {
    if (entry.first.first != network) return false;
    const Router& router = *entry.second;
    const auto find_interface = [&](const IpAddress& address) {
      const Router::Interface* const interface = router.FindInterface(address);
      return interface != nullptr ? interface : router.FindDisabledInterface(address);
    };
    const Router::Interface* const source_interface = find_interface(source_address);
    if (source_interface == nullptr || source_interface->network != network) return true;
    if (const Router::Interface* const attached = find_interface(destination))
      length = std::max<int>(length, attached->subnet.length);
    router.VisitRoutes(destination, [&](const Router::ExtraRoute& route) {
      if (route.destination.length > 0 || route.next_hop != source_address)
        length = std::max<int>(length, route.destination.length);
      return false;
    });
    return true;
  });
  return length;
}

bool RouteTable::SuspendsSnat(const IpAddress& public_address, NetworkId network,
                              const IpAddress& private_address) const {
  bool is_suspended = false;
  snat_routers_.VisitFrom({public_address, 0}, [&](const auto& entry) {
    if (entry.first.first != public_address) return false;
    const Router& router = *entry.second;
    const Router::Interface* const interface = router.FindInterface(private_address);
    is_suspended = interface == nullptr || interface->network != network ||
                   std::ranges::binary_search(router.released_snat_addresses, public_address);
    return false;
  });
  return is_suspended;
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
  ReplaceInIndex(old_router, router.get(), ListNetworks, attachments_);
  ReplaceInIndex(old_router, router.get(), ListNetworksIfPartlyDisabled, disabled_attachments_);
  ReplaceInIndex(old_router, router.get(), ListSnatAddresses, snat_routers_);
  const Changes::value_type put(number, router);
  routers_.Update({&number, 1}, {&put, router ? size_t{1} : 0});
  item_count_ += CountItems(router.get()) - CountItems(old_router);
}

}  // namespace epochwall::policy
