// An address group: its members as entered, and apart from them the addresses that they cover.
//
// Lookups read only the coverage. Edits keep it current from the members near the edited prefix, so removing one of two
// overlapping members keeps the other's addresses and no edit recomputes the whole set.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/functional/function_ref.h"
#include "common/ip_address.h"
#include "protocol/policy/interval_set.h"
#include "protocol/policy/lookup_cache.h"

namespace epochwall::policy {

// The members of one address family.
template <typename Integer>
class PrefixSet {
 public:
  // Each returns whether the coverage changed.
  bool Add(const IpPrefix& prefix);
  bool Remove(const IpPrefix& prefix);
  // The number of members inside `prefix`, counted no further than `limit`.
  size_t CountMembersWithin(const IpPrefix& prefix, size_t limit) const;

  // First address and length. In this order a prefix directly precedes the members inside it.
  using Member = std::pair<Integer, uint8_t>;
  const absl::btree_set<Member>& members() const { return members_; }
  const IntervalSet<Integer>& coverage() const { return coverage_; }

 private:
  bool HasEnclosingMember(const Member& member) const;

  IntervalSet<Integer> coverage_;
  absl::btree_set<Member> members_;
};

class AddressSet {
 public:
  bool Contains(const IpAddress& address) const {
    if (address.family == IpFamily::kV6) return Search(address);
    return v4_cache_.GetValue(address.low, [&] { return Search(address) ? kInside : kOutside; }) == kInside;
  }

  // A prefix in both lists stays. Returns whether the set of covered addresses changed.
  bool Update(std::span<const IpPrefix> removed, std::span<const IpPrefix> added);
  // An upper bound, capped near `limit`, on the members that adding or removing `prefixes` visits.
  size_t EstimateWork(std::span<const IpPrefix> prefixes, size_t limit) const;

  // Both in ascending order, IPv4 first. Visiting ends, and returns false, as soon as `visit` returns false.
  bool VisitMembersFrom(const IpPrefix& first, absl::FunctionRef<bool(const IpPrefix&)> visit) const;
  std::vector<std::pair<IpAddress, IpAddress>> ListIntervals() const;

 private:
  static constexpr uint32_t kInside = 1;
  static constexpr uint32_t kOutside = 2;
  // A smaller set is searched about as quickly.
  static constexpr size_t kMinCachedMemberCount = 256;

  bool Search(const IpAddress& address) const;

  PrefixSet<uint32_t> v4_;
  PrefixSet<absl::uint128> v6_;
  LookupCache v4_cache_;
};

}  // namespace epochwall::policy
