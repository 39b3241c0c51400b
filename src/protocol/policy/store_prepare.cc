#include <fmt/format.h>

#include "protocol/policy/store.h"
#include "protocol/policy/store_state.h"

namespace epochwall::policy {
namespace {

// About 0.1 ms of cache misses in the port index. Beyond that, editing a copy ahead of the commit is safer.
constexpr size_t kMaxInPlacePortChanges = 1000;

void DecodeDelta(const proto::ScopeDelta& delta, const PlacementTable& placements, DecodedUpdate& update) {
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
  if (placements.DecodeDelta(delta, update.placements)) return;
  ScopeUpdate& scope = update.scopes[ScopeId{delta.scope()}];
  if (discards || scope.kind == ScopeUpdate::Kind::kRemove) {
    scope = {.kind = removes ? ScopeUpdate::Kind::kRemove : ScopeUpdate::Kind::kReplace};
  }
  for (const proto::Change& change : delta.changes()) DecodeChange(change, scope.edit);
}

// The REMOVAL of a scope that is not held does not show its kind.
bool IsCreated(const DecodedUpdate& update, ScopeId id) {
  const auto found = update.scopes.find(id);
  return found != update.scopes.end() && found->second.kind != ScopeUpdate::Kind::kRemove;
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

// Lists an update's port changes, and links each new port to its host where that is possible before the commit.
class PortChangeCollector {
 public:
  PortChangeCollector(const Cluster& cluster, bool counts_ports, DecodedUpdate& update)
      : cluster_(cluster), counts_ports_(counts_ports), update_(update) {}

  void CollectEdit(const Scope& current, const ScopeEdit& edit) {
    for (const auto& [id, port_edit] : edit.ports) {
      Port* const old_port = FindPort(&current, id);
      // A put overwrites an existing port in place.
      if (port_edit.port) RecordPut(current.id(), old_port, *port_edit.port, old_port ? *old_port : *port_edit.port);
      if (!port_edit.port && old_port) RecordRemoval(*old_port);
    }
  }

  // Either scope may be null.
  void CollectReplacement(const Scope* current, const Scope* replacement) {
    if (replacement) {
      for (const auto& [id, port] : replacement->ports())
        RecordPut(replacement->id(), FindPort(current, id), *port, *port);
    }
    if (!current) return;
    update_.frees_objects = true;
    for (const auto& [id, port] : current->ports()) {
      if (!FindPort(replacement, id)) RecordRemoval(*port);
    }
  }

 private:
  static Port* FindPort(const Scope* scope, PortId id) {
    if (!scope) return nullptr;
    const auto found = scope->ports().find(id);
    return found == scope->ports().end() ? nullptr : found->second.get();
  }

  void RecordPut(TenantId tenant, const Port* old_port, Port& value, Port& destination) {
    update_.port_changes.push_back({value.id, tenant, old_port ? PortChange::Kind::kModified : PortChange::Kind::kAdded,
                                    old_port ? old_port->host_number : HostNumber{}, value.host_number});
    update_.changed_ports.push_back(&destination);
    CountPort(tenant, value, 1);
    if (old_port) CountPort(tenant, *old_port, -1);
    value.host = cluster_.FindRecord(value.host_number);
    if (!value.host) update_.unlinked_ports.push_back(&destination);
  }

  void RecordRemoval(const Port& port) {
    update_.port_changes.push_back({port.id, port.tenant->id(), PortChange::Kind::kRemoved, port.host_number, {}});
    update_.changed_ports.push_back(nullptr);
    CountPort(port.tenant->id(), port, -1);
    update_.frees_objects = true;
  }

  void CountPort(TenantId tenant, const Port& port, int difference) {
    if (!counts_ports_) return;
    update_.port_counts.push_back({tenant, port.host_number, difference});
    if (!port.previous_hosts.empty()) update_.port_counts.push_back({tenant, port.previous_hosts.front(), difference});
  }

  const Cluster& cluster_;
  bool counts_ports_;
  DecodedUpdate& update_;
};

}  // namespace

PreparedUpdate Store::Prepare(const Deltas& deltas) const {
  auto update = std::make_shared<DecodedUpdate>();
  for (const proto::ScopeDelta& delta : deltas) {
    try {
      const ScopeId id{delta.scope()};
      if (delta.is_placement() && (FindScope(id) || IsCreated(*update, id))) {
        throw InvalidDelta("is_placement is true for a tenant or a shared group");
      }
      DecodeDelta(delta, state_->placements, *update);
    } catch (const InvalidDelta& error) {
      throw InvalidDelta(fmt::format("scope {}: {}", delta.scope(), error.what()));
    }
  }
  CheckPortOwners(*this, *update);
  const bool enforces = state_->role == Role::kEnforce;
  PortChangeCollector collector(state_->cluster, !enforces, *update);
  for (auto& [id, scope] : update->scopes) {
    const Scope* const current = FindScope(id);
    if (current && scope.kind == ScopeUpdate::Kind::kEdit) {
      if (enforces) current->Precompute(scope.edit);
      collector.CollectEdit(*current, scope.edit);
      continue;
    }
    if (scope.kind != ScopeUpdate::Kind::kRemove) {
      scope.kind = ScopeUpdate::Kind::kReplace;
      scope.replacement = std::make_unique<Scope>(id, enforces);
      scope.replacement->Apply(scope.edit);
      scope.edit = {};
    }
    collector.CollectReplacement(current, scope.replacement.get());
  }
  if (enforces && update->port_changes.size() > kMaxInPlacePortChanges) {
    PortIndex& index = update->port_index.emplace(ports_);
    index.reserve(ports_.size() +
                  std::ranges::count(update->port_changes, PortChange::Kind::kAdded, &PortChange::kind));
    update->ApplyPortChanges(index);
  }
  return update;
}

}  // namespace epochwall::policy
