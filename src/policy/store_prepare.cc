#include <fmt/format.h>

#include "policy/store.h"
#include "policy/store_state.h"

namespace epochwall::policy {
namespace {

void DecodeDelta(const proto::ScopeDelta& delta, DecodedUpdate& update) {
  if (!proto::ScopeDelta::Kind_IsValid(delta.kind())) {
    throw InvalidDelta(fmt::format("kind {} is unknown", static_cast<int>(delta.kind())));
  }
  const bool removes = delta.kind() == proto::ScopeDelta::REMOVAL;
  const bool discards = delta.kind() != proto::ScopeDelta::INCREMENTAL;
  if (removes && !delta.changes().empty()) {
    throw InvalidDelta(fmt::format("a REMOVAL has {} changes, expected 0", delta.changes_size()));
  }
  if (ScopeId{delta.scope()} == ScopeId::kCluster) {
    if (discards || !update.cluster) update.cluster = ClusterEdit{.replaces = discards};
    for (const proto::Change& change : delta.changes()) DecodeChange(change, *update.cluster);
    return;
  }
  ScopeUpdate& scope = update.scopes[ScopeId{delta.scope()}];
  if (discards || scope.kind == ScopeUpdate::Kind::kRemove) {
    scope = {.kind = removes ? ScopeUpdate::Kind::kRemove : ScopeUpdate::Kind::kReplace};
  }
  for (const proto::Change& change : delta.changes()) DecodeChange(change, scope.edit);
}

// A port number names one port of one tenant for good, and isolation rests on that.
void CheckPortOwners(const Store& store, const DecodedUpdate& update) {
  absl::flat_hash_map<PortId, ScopeId> owners;
  if (update.scopes.size() > 1) {
    size_t port_count = 0;
    for (const auto& [id, scope] : update.scopes) port_count += scope.edit.ports.size();
    owners.reserve(port_count);
  }
  for (const auto& [id, scope] : update.scopes) {
    for (const auto& [port_id, edit] : scope.edit.ports) {
      if (!edit.port) continue;
      ScopeId owner = update.scopes.size() > 1 ? owners.try_emplace(port_id, id).first->second : id;
      if (const Port* const port = store.FindPort(port_id)) owner = port->tenant->id();
      if (owner == id) continue;
      throw InvalidDelta(
          fmt::format("scope {}: port {} belongs to scope {}", ToNumber(id), ToNumber(port_id), ToNumber(owner)));
    }
  }
}

}  // namespace

PreparedUpdate Store::Prepare(const Deltas& deltas) const {
  auto update = std::make_shared<DecodedUpdate>();
  for (const proto::ScopeDelta& delta : deltas) {
    try {
      DecodeDelta(delta, *update);
    } catch (const InvalidDelta& error) {
      throw InvalidDelta(fmt::format("scope {}: {}", delta.scope(), error.what()));
    }
  }
  CheckPortOwners(*this, *update);
  for (auto& [id, scope] : update->scopes) {
    if (scope.kind == ScopeUpdate::Kind::kRemove) continue;
    const Scope* const current = FindScope(id);
    if (current && scope.kind == ScopeUpdate::Kind::kEdit) {
      if (state_->role == Role::kEnforce) current->Precompute(scope.edit);
      continue;
    }
    scope.kind = ScopeUpdate::Kind::kReplace;
    scope.replacement = std::make_unique<Scope>(id, state_->role == Role::kEnforce);
    scope.replacement->Apply(scope.edit);
    scope.edit = {};
  }
  return update;
}

}  // namespace epochwall::policy
