// One unit of distribution: a tenant's whole policy, or one shared address group.
//
// All of its parts are persistent, so a copy costs O(1) and an edit of the copy leaves the original as it was. The next
// epoch and a dry run are both built that way, on any thread, in time that follows the change.
#pragma once

#include <memory>
#include <vector>

#include "protocol/policy/address_index.h"
#include "protocol/policy/assignment_table.h"
#include "protocol/policy/classifier.h"
#include "protocol/policy/edit_reach.h"
#include "protocol/policy/link_table.h"
#include "protocol/policy/model.h"
#include "protocol/policy/recent_edits.h"
#include "protocol/policy/route_table.h"

namespace epochwall::proto {
class ScopeDelta;
}

namespace epochwall::policy {

class FlowLogTable;
struct ScopeEdit;

// The next item of an export in slices. It holds keys, not iterators, so the scope may change between slices.
struct ExportCursor {
  enum class Section { kStart, kAddressGroups, kRules, kRouters, kAssignments, kSubnets, kNetworkQos, kPorts, kEnd };

  Section section = Section::kStart;
  uint64_t number = 0;
  IpPrefix member;  // Of the address group that has `number`.
};

// The number of an empty address group in each partial scope. As content, it survives every copy, export and cache.
inline constexpr uint64_t kPartialMarkerGroup = UINT64_MAX;

inline constexpr Epoch kNoMaxEpoch = UINT64_MAX;

class Scope {
 public:
  // Without `classifies`, rules and addresses are stored but not indexed.
  Scope(ScopeId id, bool classifies) : id_(id), classifies_(classifies) {}

  ScopeId id() const { return id_; }
  // A verdict computed at this epoch or a later one still holds at the store's applied_epoch. Several updates of a
  // lagging tenant may have one epoch, so only the limit of `max_epoch` makes each of them change it.
  Epoch last_change() const { return std::min(std::max(last_change_, last_removal_), max_epoch_); }
  // The last_change before the current one, and the store's applied_epoch when it began to apply the current one.
  Epoch previous_change() const { return previous_change_; }
  Epoch last_change_base() const { return last_change_base_; }
  // As last_change, for the verdicts of one port's connections, but without that limit.
  Epoch GetLastChange(const Port& port) const { return std::max(GetLastChangeBesideRemovals(port), last_removal_); }
  // The same for those of its connections whose other port still exists.
  Epoch GetLastChangeBesideRemovals(const Port& port) const {
    return bounded_reach_.Includes(port) ? last_change_ : last_unbounded_change_;
  }
  // The tenant lags, and its verdicts are those of this epoch, if it is below the store's applied_epoch.
  Epoch max_epoch() const { return max_epoch_; }
  bool IsLagging() const { return max_epoch_ != kNoMaxEpoch; }
  // 0 selects the default.
  uint32_t connections_per_host() const { return connections_per_host_; }
  // The active owner of `address`, or null. See AddressIndex.
  const Port* FindPortByAddress(NetworkId network, const IpAddress& address) const {
    return address_index_.Find(network, address);
  }
  bool IsSoleOwner(const Port& port, const IpAddress& address) const {
    return address_index_.IsSoleOwner(port, address);
  }
  bool HasLongestPrefix(const Port& port, const IpAddress& address) const {
    return address_index_.HasLongestPrefix(port, address);
  }
  AddressIndex::LatestClaim FindLatestClaim(NetworkId network, const IpAddress& address) const {
    return address_index_.FindLatestClaim(network, address);
  }
  // False only if no port can reach two owners of one address. Networks that routers join may overlap.
  bool HasSharedAddresses() const { return address_index_.HasSharedAddresses() || route_table_.HasInterfaces(); }
  // Whether a bound and enabled port other than `excluded` owns `address`, by a prefix of any length.
  bool HasOtherOwner(NetworkId network, const IpAddress& address, PortId excluded) const {
    return !ListOtherOwners(network, address, excluded, 1).empty();
  }
  std::vector<PortId> ListOtherOwners(NetworkId network, const IpAddress& address, PortId excluded,
                                      size_t max_count = AddressIndex::kMaxListedOwnerCount) const {
    return address_index_.ListOtherOwners(network, address, excluded, max_count);
  }
  const Port* FindPort(PortId id) const;
  RuleMatch FindMatch(const RuleQuery& query) const {
    return classifier_.FindMatch(query, address_groups_, shared_groups_);
  }
  const RouteTable& route_table() const { return route_table_; }
  const LinkTable& link_table() const { return link_table_; }
  const PersistentMap<NetworkId, QosBinding>& network_qos() const { return network_qos_; }
  // Null if the tenant has no enabled log.
  const std::shared_ptr<const FlowLogTable>& flow_logs() const { return flow_logs_; }
  const AssignmentTable& assignment_table() const { return assignment_table_; }
  // If so, a verdict may look up any address, and not only those of the tenant's ports.
  bool HasAssignments() const { return !assignment_table_.assignments().empty(); }
  const Rule* FindRule(RuleId id) const { return rules_.Find(id); }
  bool HasRule(RuleId id) const { return FindRule(id) != nullptr; }
  bool HasAddressGroup(uint64_t number) const;
  // It has items only on a switch, and only while the tenant has assignments.
  const RecentEdits& recent_edits() const { return recent_edits_; }
  const PersistentMap<PortId, std::shared_ptr<Port>>& ports() const { return ports_; }
  // Of ports, their addresses and security groups, rules, members, routes, assignments and subnets: what loading the
  // scope costs.
  size_t GetItemCount() const {
    return port_item_count_ + rules_.size() + address_groups_.member_count() + route_table_.item_count() +
           assignment_table_.assignments().size() + link_table_.subnets().size() + network_qos_.size();
  }
  size_t port_item_count() const { return port_item_count_; }
  std::vector<ScopeId> ListSharedGroups() const;
  // A shared group without the members that overlap no address of a referring tenant's port.
  bool IsPartial() const { return address_groups_.groups().Find(kPartialMarkerGroup) != nullptr; }
  // Adds about `byte_limit` bytes of changes, from `cursor` on, and advances it.
  void Export(ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const;

  // The rest is for Store and Preview.

  // Consumes `edit`, except that it leaves one entry for each port, in order. Returns whose verdicts may differ
  // or, without `classifies`, whose hosts need the edit at once. If it throws WorkBudget::Exceeded, the scope must be
  // discarded.
  EditReach Apply(ScopeEdit& edit, WorkBudget& budget);
  void RecordChange(Epoch epoch, const EditReach& reach, Epoch base_epoch);
  void RecordEdits(Epoch epoch, const RecentEdits::Items& items) { recent_edits_.AddUpdate(epoch, items); }
  // For a version that was copied from an earlier state of `current`.
  void CopyChangeEpochs(const Scope& current);
  // 0 ends the lag.
  void SetMaxEpoch(Epoch epoch) { max_epoch_ = epoch == 0 ? kNoMaxEpoch : epoch; }
  // The group that has this scope's number, or null.
  std::shared_ptr<const AddressSet> GetSharedAddresses() const;
  // `definition` is the scope of `group`, or null if it is not held.
  void LinkSharedGroup(ScopeId group, const Scope* definition);

 private:
  struct RuleTraits {
    using Key = RuleId;
    using Item = Rule;
    using Summary = NoSummary;
    static constexpr size_t kLeafCapacity = 16;
    static RuleId GetKey(const Rule& rule) { return rule.id; }
  };

  bool ExportAddressGroups(ExportCursor& cursor, size_t byte_limit, size_t& byte_count, proto::ScopeDelta& slice) const;
  bool ApplyPorts(ScopeEdit& edit, WorkBudget& budget);
  EditReach ApplyRules(ScopeEdit& edit, WorkBudget& budget);

  Epoch last_change_ = 0;
  Epoch max_epoch_ = kNoMaxEpoch;
  ScopeId id_;
  uint32_t connections_per_host_ = 0;
  bool classifies_;
  Classifier classifier_;
  AddressIndex address_index_;
  AddressGroups address_groups_;
  AddressGroups shared_groups_;
  PersistentMap<PortId, std::shared_ptr<Port>> ports_;
  PersistentTree<RuleTraits> rules_;
  RouteTable route_table_;
  AssignmentTable assignment_table_;
  LinkTable link_table_;
  PersistentMap<NetworkId, QosBinding> network_qos_;
  std::shared_ptr<const FlowLogTable> flow_logs_;
  size_t port_item_count_ = 0;
  PortFilter port_filter_;
  Epoch last_removal_ = 0;  // Of a port. `last_change_` may not count it.
  Epoch last_unbounded_change_ = 0;
  Epoch previous_change_ = 0;
  Epoch last_change_base_ = 0;
  EditReach bounded_reach_;  // Of all changes after last_unbounded_change_.
  RecentEdits recent_edits_;
};

}  // namespace epochwall::policy
