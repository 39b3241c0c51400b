// A batch of changes to a PersistentSet, collected in any order.
#pragma once

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <vector>

namespace epochwall::policy {

template <typename Items>
void SortAndDeduplicate(Items& items) {
  const auto is_not_before = [](const auto& one, const auto& other) { return !(one < other); };
  if (std::ranges::adjacent_find(items, is_not_before) == items.end()) return;  // Snapshots are sorted.
  boost::sort::pdqsort_branchless(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end(), is_not_before), items.end());
}

template <typename Item>
struct SetEdit {
  size_t size() const { return removed.size() + added.size(); }
  void Append(const SetEdit& other) {
    removed.insert(removed.end(), other.removed.begin(), other.removed.end());
    added.insert(added.end(), other.added.begin(), other.added.end());
  }

  // An item in both lists stays.
  template <typename Set>
  void ApplyTo(Set& set) {
    SortAndDeduplicate(removed);
    SortAndDeduplicate(added);
    set.Update(removed, added);
  }

  std::vector<Item> removed;
  std::vector<Item> added;
};

}  // namespace epochwall::policy
