// An address group: its members as entered, in an interval tree.
//
// Each subtree records the last address that it covers, so a lookup finds an enclosing member without a merged copy of
// the set. Removing one of two overlapping members therefore keeps the other's addresses, and an edit costs
// O(change x log size) even if the prefix contains every other member. A copy costs O(1).
#pragma once

#include <memory>

#include "absl/functional/function_ref.h"
#include "common/ip_address.h"
#include "protocol/policy/lookup_cache.h"
#include "protocol/policy/persistent_tree.h"
#include "protocol/policy/set_edit.h"
#include "protocol/policy/work_budget.h"

namespace epochwall::policy {

// A prefix. In this order it directly precedes the prefixes inside it.
template <typename Integer>
struct AddressRange {
  bool operator<(const AddressRange& other) const {
    if constexpr (sizeof(Integer) == sizeof(uint32_t)) {
      return (uint64_t{first} << 32 | ~last) < (uint64_t{other.first} << 32 | ~other.last);
    } else {
      return first != other.first ? first < other.first : last > other.last;
    }
  }

  Integer first;
  Integer last;
};

template <typename Integer>
struct RangeSummary {
  void Add(const auto& range) { last = std::max(last, range.last); }

  Integer last = 0;
};

// Calls `visit`, until it returns true, on the ranges below `node` that contain `address`. Returns whether it did.
// `visit` may raise `address`.
template <typename Node, typename Integer, typename Function>
bool SearchRanges(const Node& node, const Integer& address, const Function& visit) {
  if (node.is_leaf()) {
    for (const auto& range : node.items()) {
      if (range.last < address) continue;
      if (range.first > address) return false;
      if (visit(range)) return true;
    }
    return false;
  }
  for (const Node& child : node.children()) {
    if (child.summary.last < address) continue;
    if (child.first_key.first > address) return false;
    if (SearchRanges(child, address, visit)) return true;
  }
  return false;
}

// A prefix that is both removed and added stays.
struct AddressSetEdit {
  void AddPrefix(const IpPrefix& prefix, bool is_removal);
  // Returns false, with no effect, if `later` could remove what this adds.
  bool TryMerge(const AddressSetEdit& later);

  SetEdit<AddressRange<uint32_t>> v4;
  SetEdit<AddressRange<absl::uint128>> v6;
};

class AddressSet {
 public:
  template <typename Integer>
  using Members = PersistentSet<AddressRange<Integer>, RangeSummary<Integer>, sizeof(Integer) == 4 ? 48 : 16>;

  bool Contains(const IpAddress& address) const {
    if (address.family == IpFamily::kV6 || !v4_cache_) return Search(address);
    return v4_cache_->GetValue(address.low, [&] { return Search(address) ? kInside : kOutside; }) == kInside;
  }

  // Sorts `edit`, and disables the lookup cache.
  void Update(AddressSetEdit& edit);
  void EnableLookupCache();
  // Whether `edit`, which led from `previous` to this set, left the covered addresses as they were.
  bool HasSameCoverage(const AddressSet& previous, const AddressSetEdit& edit, WorkBudget& budget) const;

  // In ascending order, IPv4 first. Visiting ends, and returns false, as soon as `visit` returns false.
  bool VisitMembersFrom(const IpPrefix& first, absl::FunctionRef<bool(const IpPrefix&)> visit) const;
  // The same for the members that contain `prefix` or lie inside it.
  bool VisitOverlappingMembers(const IpPrefix& prefix, absl::FunctionRef<bool(const IpPrefix&)> visit) const;
  size_t size() const { return v4_.size() + v6_.size(); }
  const Members<uint32_t>& v4() const { return v4_; }
  const Members<absl::uint128>& v6() const { return v6_; }

 private:
  static constexpr uint32_t kInside = 1;
  static constexpr uint32_t kOutside = 2;

  bool Search(const IpAddress& address) const;

  std::shared_ptr<const LookupCache> v4_cache_;
  Members<uint32_t> v4_;
  Members<absl::uint128> v6_;
};

}  // namespace epochwall::policy
