// What Store's source files share.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "policy/cluster.h"
#include "policy/edit.h"
#include "policy/store.h"

namespace epochwall::policy {

// All of one update's deltas for one scope.
struct ScopeUpdate {
  enum class Kind { kEdit, kReplace, kRemove };

  Kind kind = Kind::kEdit;
  ScopeEdit edit;
  std::unique_ptr<Scope> replacement;  // After the commit, the scope that it replaced.
};

struct DecodedUpdate {
  std::optional<ClusterEdit> cluster;
  absl::btree_map<ScopeId, ScopeUpdate> scopes;
};

struct Store::State {
  explicit State(Role role) : role(role) {}

  Role role;
  Cluster cluster;
  absl::flat_hash_map<ScopeId, std::unique_ptr<Scope>> scopes;
  absl::btree_set<std::pair<ScopeId, TenantId>> referrers;  // Role::kEnforce: each shared group's tenants.
  Subscriptions subscriptions;                              // Role::kDistribute.
};

}  // namespace epochwall::policy
