// The announced routes whose bindings this switch has not applied.
//
// They are kept with the table, because RedirectOrder cannot order a sender that may return to an earlier binding.
// One page stays allocated, because entries may fill the storage.
#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/ip_address.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

struct Route {
  Epoch binding = 0;
  Endpoint peer;
};

class LearnedRoutes {
 public:
  explicit LearnedRoutes(conntrack::PageStore& pages);

  // `known`, or an announced route that is newer.
  Route ResolveRoute(PortId port, Route known) const {
    if (routes_.empty()) [[likely]]
      return known;
    const auto found = routes_.find(port);
    return found != routes_.end() && found->second.route.binding > known.binding ? found->second.route : known;
  }
  // Whether ResolveRoute returns a route that only this process has.
  bool HasUnsavedRoute(PortId port, Epoch known_binding) const {
    if (routes_.empty()) [[likely]]
      return false;
    const auto found = routes_.find(port);
    return found != routes_.end() && found->second.route.binding > known_binding && found->second.row == nullptr;
  }
  // Ignores a route with an earlier binding. If no row can be allocated, only this process has the route.
  void PutRoute(PortId port, Route route);
  void EraseRoutes(Epoch max_binding);
  bool IsEmpty() const { return routes_.empty(); }

 private:
  struct Row {
    PortId port{};  // 0 if the row is free or being written.
    Route route;
  };
  struct LearnedRoute {
    Route route;
    Row* row = nullptr;
  };

  void AttachPage(conntrack::PageNumber page);
  // Returns false if the storage is full.
  bool AddPage();
  // Returns null if the storage is full.
  Row* AllocateRow();

  absl::flat_hash_map<PortId, LearnedRoute> routes_;
  conntrack::PageStore& pages_;
  std::vector<conntrack::PageNumber> page_numbers_;
  std::vector<Row*> free_rows_;
};

}  // namespace epochwall::datapath
