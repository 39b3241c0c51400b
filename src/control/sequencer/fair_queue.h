// A bounded queue that serves projects in turn, so that one project's backlog does not delay the others.
//
// Self-clocked fair queuing: an item's tag is its cost plus the later of its project's last tag and the tag being
// served, and the lowest tag goes first. Items of one project stay in order.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "absl/container/btree_map.h"
#include "common/ids.h"

namespace epochwall::sequencer {

template <typename Item>
class FairQueue {
 public:
  FairQueue(size_t max_tenant_cost, size_t max_total_cost)
      : max_tenant_cost_(max_tenant_cost), max_total_cost_(max_total_cost) {}

  bool HasRoom(TenantId tenant, size_t cost) const {
    const auto found = backlogs_.find(tenant);
    const size_t tenant_cost = cost + (found == backlogs_.end() ? 0 : found->second.cost);
    if (tenant_cost > max_tenant_cost_) return false;
    // A full queue still admits projects that hold less than an equal share of it.
    return total_cost_ + cost <= max_total_cost_ || tenant_cost <= max_total_cost_ / (backlogs_.size() + 1);
  }

  void Push(TenantId tenant, size_t cost, Item item) {
    Backlog& backlog = backlogs_[tenant];
    backlog.cost += cost;
    backlog.last_tag = std::max(backlog.last_tag, served_tag_) + cost;
    total_cost_ += cost;
    entries_.emplace(backlog.last_tag, Entry{tenant, cost, std::move(item)});
  }

  Item Pop() {
    served_tag_ = entries_.begin()->first;
    return Extract(entries_.begin());
  }

  template <typename Predicate>
  std::vector<Item> ExtractIf(Predicate matches) {
    std::vector<Item> items;
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      const auto current = entry++;
      if (matches(current->second.item)) items.push_back(Extract(current));
    }
    return items;
  }

  bool empty() const { return entries_.empty(); }
  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    TenantId tenant;
    size_t cost;
    Item item;
  };
  struct Backlog {
    size_t cost = 0;
    uint64_t last_tag = 0;
  };
  using Entries = std::multimap<uint64_t, Entry>;

  Item Extract(typename Entries::iterator position) {
    Entry entry = std::move(entries_.extract(position).mapped());
    total_cost_ -= entry.cost;
    const auto backlog = backlogs_.find(entry.tenant);
    backlog->second.cost -= entry.cost;
    if (backlog->second.cost == 0) backlogs_.erase(backlog);
    return std::move(entry.item);
  }

  size_t max_tenant_cost_;
  size_t max_total_cost_;
  size_t total_cost_ = 0;
  uint64_t served_tag_ = 0;
  Entries entries_;
  absl::btree_map<TenantId, Backlog> backlogs_;
};

}  // namespace epochwall::sequencer
