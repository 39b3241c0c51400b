// What Store's source files share.
#pragma once

#include <map>

#include "absl/container/btree_set.h"
#include "protocol/policy/cluster.h"
#include "protocol/policy/edit.h"
#include "protocol/policy/placement_table.h"
#include "protocol/policy/store.h"

namespace epochwall::policy {

// All of one update's deltas for one scope.
struct ScopeUpdate {
  enum class Kind { kEdit, kReplace, kRemove };

  Kind kind = Kind::kEdit;
  std::shared_ptr<Scope> version;  // The next one, or null for kRemove. After the commit, the previous one.
  EditReach reach;
  bool edits_rules = false;
  bool edits_address_groups = false;
  RecentEdits::Items edited_items;
  // Only during Prepare.
  bool lists_edited_items = false;
  std::vector<const proto::ScopeDelta*> deltas;
  ScopeEdit edit;
};

// The arguments of Subscriptions::CountPort.
struct PortCount {
  TenantId tenant;
  HostNumber host;
  int difference;
};

struct DecodedUpdate {
  std::optional<ClusterEdit> cluster;
  std::map<ScopeId, ScopeUpdate> scopes;
  PlacementEdits placements;
  std::vector<PortChange> port_changes;
  std::vector<Port*> changed_ports;    // For each of port_changes, the port after the commit; null if it is removed.
  std::vector<Port*> unlinked_ports;   // Those whose host has no record yet.
  std::vector<PortCount> port_counts;  // Role::kDistribute.
};

struct PolicyView::State {
  explicit State(Store::Role role) : role(role) {}

  Store::Role role;
  Cluster cluster;
  PlacementTable placements;
  ScopeMap scopes;
  ScopeMap snapshot_scopes;                         // Copies of those that have not changed since the last snapshot.
  std::shared_ptr<const Cluster> snapshot_cluster;  // The same, or null.
  absl::btree_set<std::pair<ScopeId, TenantId>> referrers;  // Role::kEnforce: each shared group's tenants.
  Subscriptions subscriptions;                              // Role::kDistribute.
};

}  // namespace epochwall::policy
