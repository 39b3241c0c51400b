#include "common/mutant.h"
#include "policy/store.h"
#include "policy/store_state.h"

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
    std::vector<PortChange> changes;
    for (const auto& [id, port_edit] : edit.ports) {
      const Port* const old_port = store_.FindPort(id);
      if (port_edit.port || (old_port && old_port->tenant == &scope)) {
        changes.push_back(DescribeChange(scope.id(), old_port, port_edit.port.get()));
      }
    }
    const std::vector<ScopeId> old_groups = edit.rules.empty() ? std::vector<ScopeId>() : scope.ListSharedGroups();
    const bool changed = scope.Apply(edit);
    if (changed) scope.set_last_change(epoch_);
    for (const PortChange& change : changes) {
      IndexPort(change, change.kind == PortChange::Kind::kRemoved ? nullptr : scope.ports().at(change.port).get());
    }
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
      if (!other) store_.ports_.reserve(store_.ports_.size() + scope->ports().size());
      for (const auto& [port_id, port] : scope->ports()) {
        IndexPort(DescribeChange(id, other ? store_.FindPort(port_id) : nullptr, port.get()), port.get());
      }
    } else {
      state_.scopes.erase(id);
    }
    if (other) {
      ++store_.pointer_generation_;
      for (const auto& [port_id, port] : other->ports()) {
        if (store_.FindPort(port_id) == port.get()) IndexPort(DescribeChange(id, port.get(), nullptr), nullptr);
      }
    }
    RelinkSharedGroups(id, old_groups);
    UpdateReferrers(id, is_change);
  }

  static PortChange DescribeChange(TenantId tenant, const Port* old_port, const Port* new_port) {
    using Kind = PortChange::Kind;
    if (!new_port) return {old_port->id, tenant, Kind::kRemoved, old_port->host_number, {}};
    if (!old_port) return {new_port->id, tenant, Kind::kAdded, {}, new_port->host_number};
    return {new_port->id, tenant, Kind::kModified, old_port->host_number, new_port->host_number};
  }

  // `port` is null for a removal.
  void IndexPort(const PortChange& change, Port* port) {
    if (port) {
      port->host = &state_.cluster.GetRecord(port->host_number);
      store_.ports_[change.port] = port;
    } else {
      store_.ports_.erase(change.port);
      ++store_.pointer_generation_;
    }
    if (state_.role == Role::kDistribute && change.old_host != change.new_host) {
      state_.subscriptions.CountPort(change.tenant, change.new_host, 1);
      state_.subscriptions.CountPort(change.tenant, change.old_host, -1);
    }
    result_.port_changes.push_back(change);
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
