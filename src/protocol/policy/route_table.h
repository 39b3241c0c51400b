// A tenant's routers. A router is only policy: the sender's own switch routes, and both ends compute the same verdict.
//
// A verdict needs some router that reaches both ends, whichever route is the longest. So adding a route or a router
// never denies a connection; the longest prefix chooses only where a new one goes.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/policy/model.h"
#include "protocol/policy/persistent_tree.h"
#include "protocol/policy/work_budget.h"

namespace epochwall::policy {

class OwnedPrefixes;

struct Router {
  struct Interface {
    bool operator==(const Interface&) const = default;

    IpPrefix subnet;
    NetworkId network{};
    IpAddress address;
    std::string mac_address;  // 6 bytes.
  };
  struct ExtraRoute {
    auto operator<=>(const ExtraRoute&) const = default;

    IpPrefix destination;
    IpAddress next_hop;
  };

  bool operator==(const Router&) const = default;
  const Interface* FindInterface(const IpAddress& address) const;
  const Interface* FindDisabledInterface(const IpAddress& address) const;
  // The interface towards `address` at `port`: that of an attached subnet of the port's network, or that of a route
  // whose next hop is the port. Null if the router does not reach it there.
  const Interface* FindInterfaceToPort(OwnedPrefixes& port, const IpAddress& address) const;
  // Calls `visit` for each route to `address`, by descending prefix length and ascending next hop, until it returns
  // false.
  void VisitRoutes(const IpAddress& address, absl::FunctionRef<bool(const ExtraRoute&)> visit) const;
  // Call after changing `interfaces` or `routes`.
  void BuildIndexes();

  uint64_t number = 0;
  std::vector<Interface> interfaces;   // Ascending by subnet. The subnets are disjoint.
  std::vector<ExtraRoute> routes;      // Ascending.
  std::vector<uint8_t> route_lengths;  // Of the destinations, descending and distinct.
  // These matter only for connections with the outside. See proto::Router.
  std::vector<Interface> disabled_interfaces;  // Ascending by subnet.
  std::vector<IpAddress> snat_addresses;
  std::vector<IpAddress> released_snat_addresses;  // Ascending.
};

// Valid for as long as the RouteTable is unchanged.
struct Route {
  // Longer than any port's prefix.
  static constexpr int kRouterAddressLength = 129;

  bool IsToRouter() const { return prefix_length == kRouterAddressLength; }

  const Router::Interface* source_interface = nullptr;
  const Router::Interface* interface = nullptr;  // Towards the destination.
  IpAddress next_hop;                            // The destination itself, if it is in the interface's subnet.
  int prefix_length = 0;
};

// Its lookups add their work to the thread's VisitMeter.
class RouteTable {
 public:
  using Changes = std::vector<std::pair<uint64_t, std::shared_ptr<const Router>>>;  // Null deletes.

  bool ConnectsPorts(const Port& initiator, const Port& responder, const Flow& flow) const;
  // The longest route among the routers that reach the source. Ties go to the oldest router, then to an attached
  // subnet, then to the lowest next hop. No extra route applies within an attached subnet of the source's own network,
  // which a VM reaches without a router.
  std::optional<Route> FindRoute(const Port& source, const IpAddress& source_address,
                                 const IpAddress& destination) const;
  // Of a router that is attached to the subnet of `address` in `network`: the interface with that address, or else the
  // oldest router's. Reads no extra route.
  const Router::Interface* FindAttachedInterface(NetworkId network, const IpAddress& address) const;
  // Whether `matches` holds for the network at the end of any route, of any length.
  bool HasRouteToNetwork(const Port& source, const IpAddress& source_address, const IpAddress& destination,
                         absl::FunctionRef<bool(NetworkId)> matches) const;
  // Among the routers of the source's subnet that have a disabled interface: the longest subnet or route that would
  // lead to `destination`, or -1. A default route does not count for its own next hop.
  int GetDisabledRouteLength(NetworkId network, const IpAddress& source_address, const IpAddress& destination) const;
  // Whether a router has `public_address`, and does not translate `private_address` of `network` to it now.
  bool SuspendsSnat(const IpAddress& public_address, NetworkId network, const IpAddress& private_address) const;
  // Returns whether any router has changed.
  bool ApplyChanges(const Changes& changes, WorkBudget& budget);

  const PersistentMap<uint64_t, std::shared_ptr<const Router>>& routers() const { return routers_; }
  size_t item_count() const { return item_count_; }
  bool HasInterfaces() const { return !attachments_.empty(); }

 private:
  using Attachment = std::pair<NetworkId, uint64_t>;  // A network and a router's number.

  template <typename Function>
  void VisitRouters(NetworkId network, Function visit) const;
  void ReplaceRouter(uint64_t number, const Router* old_router, const std::shared_ptr<const Router>& router);

  PersistentMap<uint64_t, std::shared_ptr<const Router>> routers_;
  PersistentMap<Attachment, const Router*> attachments_;
  PersistentMap<Attachment, const Router*> disabled_attachments_;  // All of the routers with a disabled interface.
  PersistentMap<std::pair<IpAddress, uint64_t>, const Router*> snat_routers_;  // By address and number.
  size_t item_count_ = 0;  // Of interfaces, routes and SNAT addresses.
};

}  // namespace epochwall::policy
