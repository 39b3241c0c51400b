// A bounded queue that shares the controller's time equally among the projects that have requests.
//
// Start-time fair queuing: the project that has used the least time goes first, and is charged afterwards, when the
// time is known. A project gains no credit while it is idle, and keeps its debt. Items of one project stay in order,
// except that a blocked item lets later ones pass.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::sequencer {

template <typename Item>
class FairQueue {
 public:
  // Names what an item waits for. Items with equal causes are retried in order, and only while none blocks again.
  using Cause = std::pair<int, uint64_t>;
  struct Entry {
    TenantId tenant;
    size_t byte_count;
    uint64_t sequence;
    Item item;
  };

  FairQueue(size_t max_tenant_bytes, size_t max_total_bytes)
      : max_tenant_bytes_(max_tenant_bytes), max_total_bytes_(max_total_bytes) {}

  bool HasRoom(TenantId tenant, size_t byte_count) const {
    const auto found = backlogs_.find(tenant);
    const size_t tenant_bytes = byte_count + (found == backlogs_.end() ? 0 : found->second.byte_count);
    if (tenant_bytes > max_tenant_bytes_) return false;
    // A full queue still admits projects that hold less than an equal share of it.
    return total_bytes_ + byte_count <= max_total_bytes_ || tenant_bytes <= max_total_bytes_ / (backlogs_.size() + 1);
  }

  void Push(TenantId tenant, size_t byte_count, Item item) {
    Insert({tenant, byte_count, ++last_sequence_, std::move(item)}, std::nullopt);
  }
  // Takes back a popped entry, which waits for Unblock().
  void Block(Entry entry, Cause cause) { Insert(std::move(entry), cause); }
  void Unblock() {
    for (const TenantId tenant : std::exchange(blocked_tenants_, {})) {
      const auto backlog = backlogs_.find(tenant);
      if (backlog == backlogs_.end()) continue;
      for (auto& [cause, subqueue] : backlog->second.subqueues) subqueue.is_blocked = false;
      UpdateOrder(tenant);
    }
  }

  bool CanPop() const { return !order_.empty(); }
  Entry Pop() {
    const TenantId tenant = order_.begin()->second;
    virtual_time_ = order_.begin()->first;
    Subqueue& subqueue = *FindReadySubqueue(backlogs_.at(tenant));
    Entry entry = Extract(subqueue, subqueue.entries.begin());
    UpdateOrder(tenant);
    return entry;
  }

  void Charge(TenantId tenant, Duration time) {
    Duration& used_time = used_times_[tenant];
    const bool is_ready = order_.erase({used_time, tenant}) != 0;
    used_time += time;
    if (is_ready) order_.emplace(used_time, tenant);
  }

  template <typename Predicate>
  std::vector<Item> ExtractIf(Predicate matches) {
    std::vector<Item> items;
    for (auto backlog = backlogs_.begin(); backlog != backlogs_.end();) {
      for (auto& [cause, subqueue] : backlog->second.subqueues) {
        for (auto entry = subqueue.entries.begin(); entry != subqueue.entries.end();) {
          const auto current = entry++;
          if (matches(current->second.item)) items.push_back(Extract(subqueue, current).item);
        }
      }
      UpdateOrder(backlog++->first);
    }
    return items;
  }

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }

 private:
  using Entries = std::map<uint64_t, Entry>;  // By sequence.
  struct Subqueue {
    Entries entries;
    bool is_blocked = false;
  };
  struct Backlog {
    size_t byte_count = 0;
    std::map<std::optional<Cause>, Subqueue> subqueues;
  };

  void Insert(Entry entry, std::optional<Cause> cause) {
    const TenantId tenant = entry.tenant;
    Backlog& backlog = backlogs_[tenant];
    backlog.byte_count += entry.byte_count;
    total_bytes_ += entry.byte_count;
    ++size_;
    Subqueue& subqueue = backlog.subqueues[cause];
    subqueue.is_blocked = cause.has_value();
    subqueue.entries.emplace(entry.sequence, std::move(entry));
    if (cause) blocked_tenants_.insert(tenant);
    UpdateOrder(tenant);
  }

  Entry Extract(Subqueue& subqueue, typename Entries::iterator position) {
    Entry entry = std::move(subqueue.entries.extract(position).mapped());
    backlogs_.at(entry.tenant).byte_count -= entry.byte_count;
    total_bytes_ -= entry.byte_count;
    --size_;
    return entry;
  }

  // Returns the subqueue with the oldest entry that is not blocked, or null.
  static Subqueue* FindReadySubqueue(Backlog& backlog) {
    Subqueue* oldest = nullptr;
    for (auto& [cause, subqueue] : backlog.subqueues) {
      if (subqueue.is_blocked) continue;
      if (oldest == nullptr || subqueue.entries.begin()->first < oldest->entries.begin()->first) oldest = &subqueue;
    }
    return oldest;
  }

  void UpdateOrder(TenantId tenant) {
    const auto backlog = backlogs_.find(tenant);
    std::erase_if(backlog->second.subqueues, [](const auto& subqueue) { return subqueue.second.entries.empty(); });
    Duration& used_time = used_times_[tenant];
    if (FindReadySubqueue(backlog->second) == nullptr) {
      order_.erase({used_time, tenant});
    } else {
      used_time = std::max(used_time, virtual_time_);
      order_.emplace(used_time, tenant);
    }
    if (backlog->second.subqueues.empty()) backlogs_.erase(backlog);
  }

  size_t max_tenant_bytes_;
  size_t max_total_bytes_;
  size_t total_bytes_ = 0;
  size_t size_ = 0;
  uint64_t last_sequence_ = 0;
  std::map<TenantId, Backlog> backlogs_;
  std::set<TenantId> blocked_tenants_;
  absl::flat_hash_map<TenantId, Duration> used_times_;
  Duration virtual_time_{};  // The used time of the project that was served last. None in `order_` has less.
  std::set<std::pair<Duration, TenantId>> order_;  // The projects that have an entry to pop.
};

}  // namespace epochwall::sequencer
