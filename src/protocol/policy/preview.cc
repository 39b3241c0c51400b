#include "protocol/policy/preview.h"

#include "protocol/policy/assignment_number.h"
#include "protocol/policy/edit.h"
#include "protocol/policy/receivers.h"

namespace epochwall::policy {

Preview::Preview(const Store& store) : base_epoch_(store.applied_epoch()) {
  for (const ScopeId id : store.ListScopes()) {
    if (const Scope* const scope = store.FindScope(id)) scopes_.emplace(id, *scope);
  }
}

void Preview::Apply(const Deltas& deltas) {
  WorkBudget budget;
  for (const proto::ScopeDelta& delta : deltas) {
    const ScopeId id{delta.scope()};
    if (id == ScopeId::kCluster || delta.is_placement()) continue;
    if (delta.kind() != proto::ScopeDelta::INCREMENTAL) scopes_.erase(id);
    ScopeEdit edit;
    DecodeChanges(delta, edit);
    scopes_.try_emplace(id, id, true).first->second.Apply(edit, budget);
  }
  for (auto& [id, scope] : scopes_) {
    for (const ScopeId group : scope.ListSharedGroups()) scope.LinkSharedGroup(group, FindScope(group));
  }
}

Verdict Preview::ComputeVerdict(TenantId tenant, PortId initiator, PortId responder, const Flow& flow) const {
  const Scope* const scope = FindScope(tenant);
  return scope ? ComputeVerdictInScope(*scope, initiator, responder, flow) : Verdict();
}

bool Preview::IsPortBound(TenantId tenant, PortId id) const {
  if (IsAssignment(id)) return true;
  const Scope* const scope = FindScope(tenant);
  const Port* const port = scope ? scope->FindPort(id) : nullptr;
  return port && port->host_number != HostNumber{};
}

PortId Preview::FindResponder(TenantId tenant, PortId initiator, const Flow& flow, PortId pinned_port) const {
  const Scope* const scope = FindScope(tenant);
  const Port* const source = scope ? scope->FindPort(initiator) : nullptr;
  if (source == nullptr) return {};
  if (IsAssignment(pinned_port)) return pinned_port;
  const ReceiverQuery query{*scope, *source, flow.initiator_address, flow.responder_address};
  if (CanReceiveFrom(query, scope->FindPort(pinned_port))) return pinned_port;
  const Port* const port = FindReceiver(query);
  return CanReceive(port, flow.responder_address) ? port->id : PortId{};
}

const Scope* Preview::FindScope(ScopeId id) const {
  const auto found = scopes_.find(id);
  return found == scopes_.end() ? nullptr : &found->second;
}

}  // namespace epochwall::policy
