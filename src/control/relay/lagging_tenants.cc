#include "control/relay/lagging_tenants.h"

#include "protocol/replication/messages.h"

namespace epochwall::relay {

bool CanTenantLag(const replication::PolicyHistory& policy, HostNumber host, TenantId tenant, Epoch epoch,
                  std::span<const ScopeId> whole_scopes) {
  const policy::Store& store = policy.store();
  const auto is_tenant = [&](ScopeId id) {
    const policy::Scope* const scope = store.FindScope(id);
    return scope != nullptr && scope->port_item_count() > 0;
  };
  const auto is_unchanged = [&](ScopeId group) {
    return std::ranges::binary_search(whole_scopes, group) && !policy.HasChangedAfter(group, epoch);
  };
  // The host's own ports follow its placement scope, which does not lag.
  return store.GetClusterVersion() >= policy::kClusterVersion4 && is_tenant(tenant) &&
         std::ranges::any_of(whole_scopes, [&](ScopeId id) { return id != tenant && is_tenant(id); }) &&
         policy.GetLastPortChangeEpoch({host, tenant}) <= epoch && policy.GetLastReferenceEpoch(tenant) <= epoch &&
         std::ranges::all_of(store.ListSharedGroups(tenant), is_unchanged);
}

void AppendMaxEpoch(TenantId tenant, Epoch epoch, absl::Cord& message) {
  proto::ControlMessage marker;
  proto::ScopeDelta& delta = *marker.mutable_update()->add_deltas();
  delta.set_scope(ToNumber(tenant));
  delta.set_max_epoch(epoch);
  message.Append(replication::SerializeToCord(marker));
}

}  // namespace epochwall::relay
