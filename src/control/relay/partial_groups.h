// The part of a large shared group that a switch needs at once when a tenant that it holds names the group, or
// when an edit has changed much of it.
//
// A verdict looks up only addresses that the tenant's ports own. So the members that overlap those addresses give the
// same verdicts as the whole group. The update carries only them, as a partial SNAPSHOT, and the whole group is
// preloaded. Until then, each update that changes the overlap carries a new one, so verdicts are exact at every epoch.
// A tenant with assignments may look up any address, so it always gets whole groups.
// A switch subscribes without its partial groups, so its next relay replaces them.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

// A serialized ControlMessage that adds to a group its members that overlap one tenant's ports.
using GroupOverlap = std::shared_ptr<const std::string>;
// For each group, the overlaps with a switch's tenants that name it.
using PartialGroups = std::map<ScopeId, std::vector<GroupOverlap>>;

void AppendPartialSnapshot(ScopeId group, const std::vector<GroupOverlap>& overlaps, absl::Cord& message);

// Computes each overlap once for all switches.
class OverlapCache {
 public:
  // Of the tenants that name one group.
  static constexpr size_t kMaxPortItemCount = size_t{16} << 10;
  // Of one switch's partial groups together. They bound the relay's work and an update's size.
  static constexpr size_t kMaxTotalPortItemCount = 16 * kMaxPortItemCount;
  static constexpr size_t kMaxOverlapBytes = size_t{32} << 10;

  // Omits the groups that exceed those limits. An overlap keeps its pointer while its content is unchanged.
  PartialGroups BuildPartialGroups(const replication::PolicyHistory& policy,
                                   const std::map<ScopeId, std::vector<TenantId>>& tenants_by_group);

 private:
  struct Entry {
    Epoch epoch = 0;
    GroupOverlap overlap;
  };

  GroupOverlap GetOverlap(const replication::PolicyHistory& policy, ScopeId group, TenantId tenant);

  std::map<std::pair<ScopeId, TenantId>, Entry> entries_;
  Epoch eviction_epoch_ = 0;
};

}  // namespace epochwall::relay
