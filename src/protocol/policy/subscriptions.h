// Which host must hold which scope: the tenants that have a port on it, and the shared groups that those reference.
// A migrated port also counts for the host that it left last, which must learn where to forward its packets. A gateway
// holds the tenants that have an assignment.
#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "common/ids.h"

namespace epochwall::policy {

struct Subscription {
  auto operator<=>(const Subscription&) const = default;

  HostNumber host{};
  ScopeId scope{};
};

class Subscriptions {
 public:
  // `difference` is 1 for an addition and -1 for a removal.
  void CountPort(TenantId tenant, HostNumber host, int difference);
  void CountSharedGroup(TenantId tenant, ScopeId group, int difference);
  void CountSubscription(HostNumber host, ScopeId scope, int difference);
  // Both may repeat the current state.
  void SetHasAssignments(TenantId tenant, bool has_assignments);
  void SetGateways(std::vector<HostNumber> gateways);
  // The net changes since the last call, sorted. ListScopes shows them only afterwards.
  void TakeChanges(std::vector<Subscription>& added, std::vector<Subscription>& removed);

  std::vector<ScopeId> ListScopes(HostNumber host) const;
  std::vector<HostNumber> ListHosts(ScopeId scope) const;

 private:
  absl::btree_map<std::pair<TenantId, HostNumber>, int> port_counts_;
  absl::btree_set<std::pair<TenantId, ScopeId>> shared_groups_;
  absl::btree_map<std::pair<ScopeId, HostNumber>, int> by_scope_;  // The number of references.
  absl::btree_set<std::pair<HostNumber, ScopeId>> by_host_;
  std::vector<std::pair<Subscription, int>> changes_;
  absl::btree_set<TenantId> tenants_with_assignments_;
  std::vector<HostNumber> gateways_;
};

}  // namespace epochwall::policy
