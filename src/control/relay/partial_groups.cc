#include "control/relay/partial_groups.h"

#include <algorithm>
#include <set>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

proto::ControlMessage MakeGroupMessage(ScopeId group, const std::set<IpPrefix>& members) {
  proto::ControlMessage message;
  proto::ScopeDelta& delta = *message.mutable_update()->add_deltas();
  delta.set_scope(ToNumber(group));
  proto::AddressGroupUpdate& update = *delta.add_changes()->mutable_update_address_group();
  update.set_number(ToNumber(group));
  for (const IpPrefix& member : members) update.add_added(member.Encode());
  return message;
}

// Returns null if the tenant needs the whole group, or the overlap is certain to exceed kMaxOverlapBytes.
GroupOverlap ComputeOverlap(const policy::Scope& group, const policy::Scope& tenant) {
  constexpr size_t kMinMemberBytes = 7;
  const std::shared_ptr<const policy::AddressSet> addresses = group.GetSharedAddresses();
  if (addresses == nullptr || tenant.HasAssignments()) return nullptr;
  std::vector<IpPrefix> owned_prefixes;
  tenant.ports().VisitAll(
      [&](const auto& entry) { std::ranges::copy(entry.second->addresses, std::back_inserter(owned_prefixes)); });
  std::ranges::sort(owned_prefixes);
  std::set<IpPrefix> members;
  const auto add_member = [&](const IpPrefix& member) {
    members.insert(member);
    return members.size() * kMinMemberBytes <= OverlapCache::kMaxOverlapBytes;
  };
  const IpPrefix* visited_prefix = nullptr;
  for (const IpPrefix& prefix : owned_prefixes) {
    // Many ports may own one wide prefix, whose members would otherwise be visited for each.
    if (visited_prefix != nullptr && visited_prefix->Contains(prefix.address)) continue;
    if (!addresses->VisitOverlappingMembers(prefix, add_member)) return nullptr;
    visited_prefix = &prefix;
  }
  return std::make_shared<std::string>(MakeGroupMessage(group.id(), members).SerializeAsString());
}

}  // namespace

void AppendPartialSnapshot(ScopeId group, const std::vector<GroupOverlap>& overlaps, absl::Cord& message) {
  proto::ControlMessage header = MakeGroupMessage(group, {});
  proto::ScopeDelta& snapshot = *header.mutable_update()->mutable_deltas(0);
  snapshot.set_kind(proto::ScopeDelta::SNAPSHOT);
  snapshot.add_changes()->mutable_update_address_group()->set_number(policy::kPartialMarkerGroup);
  message.Append(replication::SerializeToCord(header));
  for (const GroupOverlap& overlap : overlaps) message.Append(*overlap);
}

PartialGroups OverlapCache::BuildPartialGroups(const replication::PolicyHistory& policy,
                                               const std::map<ScopeId, std::vector<TenantId>>& tenants_by_group) {
  if (const Epoch epoch = policy.store().applied_epoch(); std::exchange(eviction_epoch_, epoch) != epoch)
    std::erase_if(entries_, [](const auto& entry) { return entry.second.overlap.use_count() <= 1; });
  PartialGroups groups;
  size_t port_item_count = 0;
  size_t byte_count = 0;
  for (const auto& [group, tenants] : tenants_by_group) {
    size_t new_item_count = 0;
    for (const TenantId tenant : tenants) new_item_count += policy.store().FindScope(tenant)->port_item_count();
    if (new_item_count > kMaxPortItemCount || port_item_count + new_item_count > kMaxTotalPortItemCount) continue;
    port_item_count += new_item_count;
    std::vector<GroupOverlap> overlaps;
    size_t new_byte_count = byte_count;
    for (const TenantId tenant : tenants) {
      const GroupOverlap& overlap = overlaps.emplace_back(GetOverlap(policy, group, tenant));
      new_byte_count += overlap ? overlap->size() : kMaxOverlapBytes + 1;
    }
    if (new_byte_count > kMaxOverlapBytes) continue;
    byte_count = new_byte_count;
    groups[group] = std::move(overlaps);
  }
  return groups;
}

GroupOverlap OverlapCache::GetOverlap(const replication::PolicyHistory& policy, ScopeId group, TenantId tenant) {
  Entry& entry = entries_[{group, tenant}];
  const Epoch previous_epoch = std::exchange(entry.epoch, policy.store().applied_epoch());
  std::vector<const replication::PolicyHistory::Delta*> deltas;
  if (previous_epoch != 0 && policy.AppendDeltas(group, previous_epoch, deltas) &&
      policy.AppendDeltas(tenant, previous_epoch, deltas) && deltas.empty()) {
    return entry.overlap;
  }
  GroupOverlap overlap = ComputeOverlap(*policy.store().FindScope(group), *policy.store().FindScope(tenant));
  if (!overlap || !entry.overlap || *overlap != *entry.overlap) entry.overlap = std::move(overlap);
  return entry.overlap;
}

}  // namespace epochwall::relay
