// Remembers where the answers to forwarded queries go. The oldest routes are forgotten first.
#pragma once

#include <map>
#include <optional>

#include "protocol/replication/link.h"

namespace epochwall::replication {

class QueryRoutes {
 public:
  struct Route {
    LinkId link = LinkId::kNone;
    uint64_t request_id = 0;
  };

  // Returns the query's local ID.
  uint64_t Add(Route route) {
    if (routes_.size() == kMaxRouteCount) routes_.erase(routes_.begin());
    routes_[++last_query_id_] = route;
    return last_query_id_;
  }
  std::optional<Route> Find(uint64_t query_id) const {
    const auto found = routes_.find(query_id);
    return found == routes_.end() ? std::nullopt : std::optional(found->second);
  }
  void Remove(uint64_t query_id) { routes_.erase(query_id); }
  void RemoveLink(LinkId link) {
    std::erase_if(routes_, [&](const auto& entry) { return entry.second.link == link; });
  }

 private:
  static constexpr size_t kMaxRouteCount = 4096;

  std::map<uint64_t, Route> routes_;
  uint64_t last_query_id_ = 0;
};

}  // namespace epochwall::replication
