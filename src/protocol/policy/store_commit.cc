#include "common/mutant.h"
#include "protocol/policy/store.h"
#include "protocol/policy/store_state.h"

namespace epochwall::policy {

// Applies one prepared update, and maintains everything that spans scopes.
class Store::Committer {
 public:
  Committer(Store& store, Epoch epoch) : store_(store), state_(*store.state_), epoch_(epoch) {}

  CommitResult Commit(DecodedUpdate& update) && {
    if (update.cluster) CommitCluster(*update.cluster);
    for (auto& [id, scope] : update.scopes) {
      if (scope.kind == ScopeUpdate::Kind::kEdit) {
        EditScope(*state_.scopes.at(id), scope.edit);
      } else {
        ReplaceScope(id, scope.replacement);
      }
    }
    CommitPorts(update);
    state_.placements.ApplyEdits(update.placements, state_.role == Role::kDistribute ? &state_.subscriptions : nullptr,
                                 result_);
    store_.applied_epoch_ = epoch_;
    state_.subscriptions.TakeChanges(result_.added_subscriptions, result_.removed_subscriptions);
    return std::move(result_);
  }

 private:
  void CommitCluster(ClusterEdit& edit) {
    result_.hosts_changed = edit.replaces || !edit.hosts.empty();
    result_.relay_set_changed = edit.relay_set || (edit.replaces && state_.cluster.relay_set());
    if (!state_.cluster.Apply(edit)) return;
    // No verdict differs, but connection entries cache their peer's tunnel address until they are revalidated.
    for (const auto& [id, scope] : state_.scopes) scope->set_last_change(epoch_);
  }

  void EditScope(Scope& scope, ScopeEdit& edit) {
    const std::vector<ScopeId> old_groups = edit.rules.empty() ? std::vector<ScopeId>() : scope.ListSharedGroups();
    const bool changed = scope.Apply(edit);
    if (changed) scope.set_last_change(epoch_);
    if (!edit.rules.empty()) RelinkSharedGroups(scope.id(), old_groups);
    if (!edit.address_groups.empty()) UpdateReferrers(scope.id(), changed);
  }

  // Swaps the held scope with `other`. Either may be null.
  void ReplaceScope(ScopeId id, std::unique_ptr<Scope>& other) {
    const std::vector<ScopeId> old_groups = store_.ListSharedGroups(id);
    std::unique_ptr<Scope>& scope = state_.scopes[id];
    scope.swap(other);
    const bool is_change = !EPOCHWALL_IS_MUTANT("draft_snapshot_not_a_change");
    if (scope) {
      scope->set_last_change(is_change ? epoch_ : other ? other->last_change() : 0);
    } else {
      state_.scopes.erase(id);
    }
    RelinkSharedGroups(id, old_groups);
    UpdateReferrers(id, is_change);
  }

  void CommitPorts(DecodedUpdate& update) {
    for (Port* const port : update.unlinked_ports) port->host = &state_.cluster.GetRecord(port->host_number);
    if (update.port_index) {
      store_.ports_.swap(*update.port_index);
    } else {
      update.ApplyPortChanges(store_.ports_);
    }
    if (update.frees_objects) ++store_.pointer_generation_;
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
        state_.scopes.at(tenant)->LinkSharedGroup(group, GetSharedAddresses(group));
      } else if (!std::ranges::binary_search(old_groups, group)) {
        state_.subscriptions.CountSharedGroup(tenant, group, 1);
      }
    }
  }

  // Follows a change of a scope that may be a shared group.
  void UpdateReferrers(ScopeId group, bool is_change) {
    const std::shared_ptr<AddressSet> addresses = GetSharedAddresses(group);
    for (auto referrer = state_.referrers.lower_bound({group, {}});
         referrer != state_.referrers.end() && referrer->first == group; ++referrer) {
      Scope& tenant = *state_.scopes.at(referrer->second);
      tenant.LinkSharedGroup(group, addresses);
      if (is_change) tenant.set_last_change(epoch_);
    }
  }

  std::shared_ptr<AddressSet> GetSharedAddresses(ScopeId group) const {
    const Scope* const scope = store_.FindScope(group);
    return scope ? scope->GetSharedAddresses() : nullptr;
  }

  Store& store_;
  State& state_;
  Epoch epoch_;
  CommitResult result_;
};

CommitResult Store::Commit(Epoch epoch, PreparedUpdate update) {
  CommitResult result = Committer(*this, epoch).Commit(*update);
  result.garbage.push_back(std::move(update));
  return result;
}

}  // namespace epochwall::policy
