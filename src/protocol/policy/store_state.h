// What Store's source files share.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "protocol/policy/cluster.h"
#include "protocol/policy/edit.h"
#include "protocol/policy/placement_table.h"
#include "protocol/policy/store.h"

namespace epochwall::policy {

using PortIndex = absl::flat_hash_map<PortId, const Port*>;

// All of one update's deltas for one scope.
struct ScopeUpdate {
  enum class Kind { kEdit, kReplace, kRemove };

  Kind kind = Kind::kEdit;
  ScopeEdit edit;
  std::unique_ptr<Scope> replacement;  // After the commit, the scope that it replaced.
};

// The arguments of Subscriptions::CountPort.
struct PortCount {
  TenantId tenant;
  HostNumber host;
  int difference;
};

struct DecodedUpdate {
  std::optional<ClusterEdit> cluster;
  absl::btree_map<ScopeId, ScopeUpdate> scopes;
  PlacementEdits placements;
  std::vector<PortChange> port_changes;
  std::vector<Port*> changed_ports;    // For each of port_changes, the port after the commit; null if it is removed.
  std::vector<Port*> unlinked_ports;   // Those whose host has no record yet.
  std::vector<PortCount> port_counts;  // Role::kDistribute.
  bool frees_objects = false;
  // With many port changes, the index after the commit; after the commit, the old one.
  std::optional<PortIndex> port_index;

  void ApplyPortChanges(PortIndex& index) const {
    for (size_t position = 0; position < port_changes.size(); ++position) {
      if (changed_ports[position]) {
        index[port_changes[position].port] = changed_ports[position];
      } else {
        index.erase(port_changes[position].port);
      }
    }
  }
};

struct Store::State {
  explicit State(Role role) : role(role) {}

  Role role;
  Cluster cluster;
  PlacementTable placements;
  absl::flat_hash_map<ScopeId, std::unique_ptr<Scope>> scopes;
  absl::btree_set<std::pair<ScopeId, TenantId>> referrers;  // Role::kEnforce: each shared group's tenants.
  Subscriptions subscriptions;                              // Role::kDistribute.
};

}  // namespace epochwall::policy
