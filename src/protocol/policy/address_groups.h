// A scope's address groups, and which of them contain an address.
//
// Asking each of thousands of groups would take a millisecond, so small groups' members are also kept in one interval
// tree that leads from an address to its groups. The first few groups and the large ones, of which the address quota
// allows only about a hundred, are asked one by one instead; most tenants thus pay nothing for the index. A copy costs
// O(1).
#pragma once

#include "absl/container/btree_map.h"
#include "common/ids.h"
#include "protocol/policy/address_set.h"
#include "protocol/policy/group_set.h"
#include "protocol/policy/port_filter.h"

namespace epochwall::policy {

struct AddressGroupEdit {
  bool deletes_first = false;
  std::vector<AddressSetEdit> steps;
  int rule_count_difference = 0;
};

struct AddressGroup {
  std::shared_ptr<const AddressSet> addresses;  // Null while the group does not exist.
  uint32_t rule_count = 0;
  bool is_indexed = false;
};

class AddressGroups {
 public:
  using Edits = absl::btree_map<uint64_t, AddressGroupEdit>;

  // The group must be named by a rule. Null if it does not exist.
  const AddressSet* GetAddresses(uint64_t number) const { return groups_.Find(number)->second.addresses.get(); }
  // The groups that contain `address`, and those that rules name but that do not exist. Adds its cost to `visit_count`.
  std::shared_ptr<const GroupSet> FindCandidates(const IpAddress& address, uint32_t& visit_count) const;
  const PersistentMap<uint64_t, AddressGroup>& groups() const { return groups_; }
  size_t member_count() const { return member_count_; }

  // Returns whether a lookup may differ in the group that has the number of `scope` or, for an address of `ports`, in
  // a group that a rule names. Without `classifies`, members are only stored.
  bool Apply(Edits edits, ScopeId scope, const PortFilter& ports, bool classifies, WorkBudget& budget);
  // For a group that a rule names and another scope defines.
  void LinkGroup(uint64_t number, std::shared_ptr<const AddressSet> addresses);

 private:
  template <typename Integer>
  struct IndexEntry : AddressRange<Integer> {
    bool operator<(const IndexEntry& other) const {
      return std::tie(this->first, group, this->last) < std::tie(other.first, other.group, other.last);
    }

    uint64_t group;
  };
  template <typename Integer>
  using Index = PersistentSet<IndexEntry<Integer>, RangeSummary<Integer>, 32>;

  struct CandidateCache;

  GroupSet ComputeCandidates(const IpAddress& address, uint32_t& visit_count) const;

  PersistentMap<uint64_t, AddressGroup> groups_;
  PersistentMap<uint64_t, const AddressSet*> unindexed_groups_;
  // Only the members that no other member of the same group encloses, so an address has one entry for each group.
  Index<uint32_t> v4_index_;
  Index<absl::uint128> v6_index_;
  std::shared_ptr<CandidateCache> candidate_cache_;  // Null without an index. An edit replaces it.
  size_t member_count_ = 0;
};

}  // namespace epochwall::policy
