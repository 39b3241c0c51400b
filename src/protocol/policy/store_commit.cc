#include "protocol/policy/store.h"
#include "protocol/policy/store_state.h"

namespace epochwall::policy {

// Applies one prepared update, and maintains everything that spans scopes.
class Store::Committer {
 public:
  Committer(Store& store, Epoch epoch) : store_(store), state_(*store.state_), epoch_(epoch) {}

  CommitResult Commit(DecodedUpdate& update) && {
    const bool has_moved_host = update.cluster && CommitCluster(*update.cluster);
    for (auto& [id, scope] : update.scopes) SwapVersions(id, scope);
    // Apart from the above, because linking changes other scopes, whose next versions must be in place by then.
    LinkScopes(update);
    if (has_moved_host || (update.cluster && GetGeneration(epoch_) != GetGeneration(store_.applied_epoch_))) {
      // No verdict differs, but connection entries cache their peer's tunnel address until they are revalidated. And a
      // scope that a restore leaves as it is may differ from what a stamp of an abandoned epoch stands for.
      for (const auto& [id, scope] : state_.scopes) RecordChange(*scope, EditReach::MakeUnbounded());
    }
    CommitPorts(update);
    state_.placements.ApplyEdits(update.placements, state_.role == Role::kDistribute ? &state_.subscriptions : nullptr,
                                 result_);
    store_.applied_epoch_ = epoch_;
    if (may_have_lag_) {
      store_.min_max_epoch_ = kNoMaxEpoch;
      for (const auto& [id, scope] : state_.scopes)
        store_.min_max_epoch_ = std::min(store_.min_max_epoch_, scope->max_epoch());
    }
    state_.subscriptions.TakeChanges(result_.added_subscriptions, result_.removed_subscriptions);
    return std::move(result_);
  }

 private:
  // Returns true if a host's tunnel address has changed.
  bool CommitCluster(ClusterEdit& edit) {
    result_.hosts_changed = edit.replaces || !edit.hosts.empty();
    result_.relay_set_changed = edit.relay_set || (edit.replaces && state_.cluster.relay_set());
    result_.qos_policies_changed = edit.replaces || !edit.qos_policies.empty();
    if (state_.role == Role::kDistribute) ListHostChanges(edit);
    const std::vector<HostNumber> old_gateways = ListGatewayNumbers();
    const bool has_moved_host = state_.cluster.Apply(edit);
    state_.snapshot_cluster.reset();
    if (state_.role == Role::kDistribute) state_.subscriptions.SetGateways(ListGatewayNumbers());
    const bool changes_edge = !edit.public_prefixes.empty() || ListGatewayNumbers() != old_gateways;
    // No packet depends on a new host before it has a port, whose update brings all earlier epochs along.
    if (!has_moved_host && !edit.replaces && !result_.relay_set_changed && edit.version == 0 && !changes_edge &&
        !result_.qos_policies_changed)
      ReportReach(ScopeId::kCluster, {});
    return has_moved_host;
  }

  std::vector<HostNumber> ListGatewayNumbers() const {
    std::vector<HostNumber> numbers;
    for (const Host* const gateway : state_.cluster.gateways()) numbers.push_back(gateway->number);
    return numbers;
  }

  // Call before the edit is applied.
  void ListHostChanges(const ClusterEdit& edit) {
    for (const auto& [number, host] : edit.hosts) {
      result_.host_changes.push_back({number, state_.cluster.FindHost(number) != nullptr, host != nullptr});
    }
    if (!edit.replaces) return;
    for (const Host* const host : state_.cluster.ListHosts()) {
      if (!edit.hosts.contains(host->number)) result_.host_changes.push_back({host->number, true, false});
    }
    std::ranges::sort(result_.host_changes, {}, &HostChange::host);
  }

  void DiscardSnapshotCopy(ScopeId id) {
    if (auto copy = state_.snapshot_scopes.extract(id)) result_.garbage.push_back(std::move(copy.mapped()));
  }

  void RecordChange(Scope& scope, const EditReach& reach, const Scope* previous_version = nullptr) {
    DiscardSnapshotCopy(scope.id());
    const Epoch max_epoch = (previous_version != nullptr ? previous_version : &scope)->max_epoch();
    scope.RecordChange(epoch_, reach, std::min(store_.applied_epoch_, max_epoch));
    result_.changed_scopes.push_back(scope.id());
  }

  void ReportReach(ScopeId id, const EditReach& reach) {
    if (state_.role == Role::kDistribute && !reach.is_unbounded()) result_.bounded_edits[id] = reach;
  }

  void SwapVersions(ScopeId id, ScopeUpdate& update) {
    std::shared_ptr<Scope>& scope = state_.scopes[id];
    if (update.kind == ScopeUpdate::Kind::kEdit) {
      std::swap(*scope, *update.version);  // Unchanged ports point to the object.
    } else {
      scope.swap(update.version);
      update.reach = EditReach::MakeUnbounded();
    }
    if (state_.role == Role::kDistribute) {
      state_.subscriptions.SetHasAssignments(id, scope && scope->HasAssignments());
    } else {
      store_.public_addresses_.UpdateTenant(id, update.version.get(), scope.get());
    }
    if (scope) {
      RecordChange(*scope, update.reach, update.version.get());
      scope->RecordEdits(epoch_, update.edited_items);
      ReportReach(id, update.reach);
      may_have_lag_ |= scope->IsLagging();
    } else {
      state_.scopes.erase(id);
      DiscardSnapshotCopy(id);
    }
  }

  void LinkScopes(const DecodedUpdate& update) {
    for (const auto& [id, scope] : update.scopes) {
      if (scope.kind == ScopeUpdate::Kind::kEdit && !scope.edits_rules) continue;
      RelinkSharedGroups(id, scope.version ? scope.version->ListSharedGroups() : std::vector<ScopeId>());
    }
    for (const auto& [id, scope] : update.scopes) {
      if (scope.kind != ScopeUpdate::Kind::kEdit || scope.edits_address_groups)
        UpdateReferrers(id, !scope.reach.IsEmpty());
    }
  }

  void CommitPorts(DecodedUpdate& update) {
    for (Port* const port : update.unlinked_ports) port->host = &state_.cluster.GetRecord(port->host_number);
    for (size_t index = 0; index < update.port_changes.size(); ++index) {
      store_.ports_.Assign(update.port_changes[index].port, update.changed_ports[index]);
    }
    result_.port_changes = std::move(update.port_changes);
    for (const auto& [tenant, host, difference] : update.port_counts)
      state_.subscriptions.CountPort(tenant, host, difference);
  }

  // Follows a change of the tenant's rules.
  void RelinkSharedGroups(TenantId tenant, const std::vector<ScopeId>& old_groups) {
    const std::vector<ScopeId> groups = store_.ListSharedGroups(tenant);
    const bool distributes = state_.role == Role::kDistribute;
    for (const ScopeId group : old_groups) {
      if (std::ranges::binary_search(groups, group)) continue;
      if (distributes) state_.subscriptions.CountSharedGroup(tenant, group, -1);
      state_.referrers.erase({group, tenant});
    }
    for (const ScopeId group : groups) {
      if (!distributes) {
        state_.referrers.emplace(group, tenant);
        state_.scopes.at(tenant)->LinkSharedGroup(group, store_.FindScope(group));
      } else if (!std::ranges::binary_search(old_groups, group)) {
        state_.subscriptions.CountSharedGroup(tenant, group, 1);
      }
    }
  }

  // Follows a change of a scope that may be a shared group.
  void UpdateReferrers(ScopeId group, bool is_change) {
    const Scope* const definition = store_.FindScope(group);
    for (auto referrer = state_.referrers.lower_bound({group, {}});
         referrer != state_.referrers.end() && referrer->first == group; ++referrer) {
      Scope& tenant = *state_.scopes.at(referrer->second);
      tenant.LinkSharedGroup(group, definition);
      tenant.RecordEdits(epoch_, std::nullopt);
      if (is_change) RecordChange(tenant, EditReach::MakeUnbounded());
      // The group may have differed at an epoch within this update, which matters between two public addresses.
      if (!is_change && tenant.HasAssignments()) RecordChange(tenant, {});
    }
  }

  Store& store_;
  State& state_;
  Epoch epoch_;
  CommitResult result_;
  bool may_have_lag_ = store_.min_max_epoch_ != kNoMaxEpoch;
};

CommitResult Store::Commit(Epoch epoch, PreparedUpdate update) {
  CommitResult result = Committer(*this, epoch).Commit(*update);
  result.garbage.push_back(std::move(update));
  return result;
}

}  // namespace epochwall::policy
