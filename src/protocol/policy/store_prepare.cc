#include <fmt/format.h>

#include "protocol/policy/store.h"
#include "protocol/policy/store_state.h"

namespace epochwall::policy {
namespace {

// Adds the scope's number to the message of an InvalidDelta.
template <typename Function>
void RunInScope(ScopeId id, Function function) {
  try {
    function();
  } catch (const InvalidDelta& error) {
    throw InvalidDelta(fmt::format("scope {}: {}", ToNumber(id), error.what()));
  }
}

bool IsCreated(const DecodedUpdate& update, ScopeId id) {
  const auto found = update.scopes.find(id);
  return found != update.scopes.end() && found->second.kind != ScopeUpdate::Kind::kRemove;
}

// Leaves the changes of tenants and shared groups to BuildVersion.
void DecodeDelta(const proto::ScopeDelta& delta, const PlacementTable& placements, DecodedUpdate& update) {
  if (!proto::ScopeDelta::Kind_IsValid(delta.kind())) {
    throw InvalidDelta(fmt::format("kind {} is unknown", static_cast<int>(delta.kind())));
  }
  const bool removes = delta.kind() == proto::ScopeDelta::REMOVAL;
  const bool discards = delta.kind() != proto::ScopeDelta::INCREMENTAL;
  if (removes && !delta.changes().empty()) {
    throw InvalidDelta(fmt::format("a REMOVAL has {} changes, expected 0", delta.changes_size()));
  }
  if (!delta.deferred().empty() && (removes || delta.is_placement() || ScopeId{delta.scope()} == ScopeId::kCluster)) {
    throw InvalidDelta("deferred is set in a REMOVAL, a placement scope or the cluster scope");
  }
  if (ScopeId{delta.scope()} == ScopeId::kCluster) {
    if (discards || !update.cluster) update.cluster = ClusterEdit{.replaces = discards};
    for (const proto::Change& change : delta.changes()) DecodeChange(change, *update.cluster);
    return;
  }
  // After a restore of another cluster's backup, a snapshot may reuse the number of a scope of the other kind.
  if (delta.kind() == proto::ScopeDelta::SNAPSHOT && !delta.is_placement()) {
    proto::ScopeDelta removal;
    removal.set_scope(delta.scope());
    removal.set_kind(proto::ScopeDelta::REMOVAL);
    placements.DecodeDelta(removal, update.placements);
  } else if (!IsCreated(update, ScopeId{delta.scope()}) && placements.DecodeDelta(delta, update.placements)) {
    if (delta.deferred().empty()) return;
    proto::ScopeDelta parsed;  // It was deferred because it lacks is_placement.
    if (!parsed.ParseFromString(delta.deferred())) throw InvalidDelta("a change is not a valid Change message");
    placements.DecodeDelta(parsed, update.placements);
    return;
  }
  ScopeUpdate& scope = update.scopes[ScopeId{delta.scope()}];
  if (discards || scope.kind == ScopeUpdate::Kind::kRemove) {
    scope = {.kind = removes ? ScopeUpdate::Kind::kRemove : ScopeUpdate::Kind::kReplace};
  }
  scope.deltas.push_back(&delta);
}

void BuildVersion(ScopeUpdate& scope, WorkBudget& budget) {
  RunInScope(scope.version->id(), [&] {
    for (const proto::ScopeDelta* const delta : std::exchange(scope.deltas, {})) {
      DecodeChanges(*delta, scope.edit);
      if (delta->has_max_epoch()) scope.version->SetMaxEpoch(delta->max_epoch());
    }
  });
  if (scope.lists_edited_items) scope.edited_items = RecentEdits::ListItems(*scope.version, scope.edit);
  scope.edits_rules |= !scope.edit.rules.empty();
  scope.edits_address_groups |= !scope.edit.address_groups.empty();
  scope.reach.Add(scope.version->Apply(scope.edit, budget));
}

void BuildVersions(const std::vector<ScopeUpdate*>& scopes, PrepareOptions& options) {
  if (!options.run_in_parallel) {
    for (ScopeUpdate* const scope : scopes) BuildVersion(*scope, options.budget);
    return;
  }
  std::vector<std::exception_ptr> errors(scopes.size());
  options.run_in_parallel(scopes.size(), [&](size_t index) {
    try {
      WorkBudget budget;
      BuildVersion(*scopes[index], budget);
    } catch (const InvalidDelta&) {
      errors[index] = std::current_exception();
    }
  });
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

// The REMOVAL of a scope that is not held does not show its kind.
// A port number names one port of one tenant for good, and isolation rests on that.
void CheckPortOwners(const Store& store, const DecodedUpdate& update) {
  absl::flat_hash_map<PortId, ScopeId> owners;
  if (update.scopes.size() > 1) owners.reserve(update.port_changes.size());
  for (const PortChange& change : update.port_changes) {
    if (change.kind != PortChange::Kind::kAdded) continue;
    ScopeId owner = change.tenant;
    if (update.scopes.size() > 1) owner = owners.try_emplace(change.port, owner).first->second;
    if (const Port* const port = store.FindPort(change.port)) owner = port->tenant->id();
    if (owner == change.tenant) continue;
    throw InvalidDelta(fmt::format("scope {}: port {} belongs to scope {}", ToNumber(change.tenant),
                                   ToNumber(change.port), ToNumber(owner)));
  }
}

// Lists an update's port changes, and links each new port to its host where that is possible before the commit.
class PortChangeCollector {
 public:
  PortChangeCollector(const Cluster& cluster, bool counts_ports, DecodedUpdate& update)
      : cluster_(cluster), counts_ports_(counts_ports), update_(update) {}

  void CollectEdit(const Scope& current, const ScopeEdit& edit) {
    for (const auto& [id, port] : edit.ports) {
      const Port* const old_port = current.FindPort(id);
      if (port) RecordPut(current, old_port, *port);
      if (!port && old_port) RecordRemoval(*old_port);
    }
  }

  // Either scope may be null.
  void CollectReplacement(const Scope* current, const Scope* replacement) {
    if (replacement) {
      replacement->ports().VisitAll([&](const auto& port) {
        RecordPut(*replacement, current ? current->FindPort(port.first) : nullptr, *port.second);
      });
    }
    if (!current) return;
    current->ports().VisitAll([&](const auto& port) {
      if (!replacement || !replacement->FindPort(port.first)) RecordRemoval(*port.second);
    });
  }

 private:
  void RecordPut(const Scope& tenant, const Port* old_port, Port& port) {
    update_.port_changes.push_back({port.id, tenant.id(),
                                    old_port ? PortChange::Kind::kModified : PortChange::Kind::kAdded,
                                    old_port ? old_port->host_number : HostNumber{}, port.host_number});
    update_.changed_ports.push_back(&port);
    CountPort(tenant.id(), port, 1);
    if (old_port) CountPort(tenant.id(), *old_port, -1);
    port.tenant = &tenant;
    port.host = cluster_.FindRecord(port.host_number);
    if (!port.host) update_.unlinked_ports.push_back(&port);
  }

  void RecordRemoval(const Port& port) {
    update_.port_changes.push_back({port.id, port.tenant->id(), PortChange::Kind::kRemoved, port.host_number, {}});
    update_.changed_ports.push_back(nullptr);
    CountPort(port.tenant->id(), port, -1);
  }

  void CountPort(TenantId tenant, const Port& port, int difference) {
    if (!counts_ports_) return;
    update_.port_counts.push_back({tenant, port.host_number, difference});
    if (port.previous_host != HostNumber{}) update_.port_counts.push_back({tenant, port.previous_host, difference});
    if (port.next_host != HostNumber{}) update_.port_counts.push_back({tenant, port.next_host, difference});
  }

  const Cluster& cluster_;
  bool counts_ports_;
  DecodedUpdate& update_;
};

}  // namespace

PreparedUpdate Store::Prepare(const Deltas& deltas, PrepareOptions options) const try {
  auto update = std::make_shared<DecodedUpdate>();
  for (const std::shared_ptr<const PrebuiltEdit>& edit : options.prebuilt_edits) {
    const Scope* const current = FindScope(edit->version.id());
    if (current == nullptr || current->max_epoch() != edit->version.max_epoch())
      throw InvalidDelta(fmt::format("scope {} has changed under its prebuilt edit", ToNumber(edit->version.id())));
    ScopeUpdate& scope = update->scopes[current->id()];
    scope = {.version = std::make_shared<Scope>(edit->version), .reach = edit->reach, .edits_rules = true};
    scope.version->CopyChangeEpochs(*current);
  }
  for (const std::shared_ptr<const Scope>& scope : options.preloaded_scopes) {
    options.budget.ChargeChanges(scope->ports().size());
    update->scopes[scope->id()] = {.kind = ScopeUpdate::Kind::kReplace, .version = std::make_shared<Scope>(*scope)};
  }
  for (const proto::ScopeDelta& delta : deltas) {
    const ScopeId id{delta.scope()};
    RunInScope(id, [&] {
      if (delta.is_placement() && (update->scopes.contains(id) ? IsCreated(*update, id) : FindScope(id) != nullptr)) {
        if (delta.kind() != proto::ScopeDelta::SNAPSHOT) {
          throw InvalidDelta("is_placement is true for a tenant or a shared group");
        }
        update->scopes[id] = {.kind = ScopeUpdate::Kind::kRemove};
      }
      DecodeDelta(delta, state_->placements, *update);
    });
  }
  const bool enforces = state_->role == Role::kEnforce;
  std::vector<ScopeUpdate*> built_scopes;
  for (auto& [id, scope] : update->scopes) {
    using enum ScopeUpdate::Kind;
    const Scope* const current = FindScope(id);
    if (scope.kind == kEdit && !current) scope.kind = kReplace;
    if (scope.kind != kEdit && current) options.budget.ChargeChanges(current->ports().size());
    if (scope.kind == kRemove) continue;
    // A prebuilt edit has its version already.
    scope.lists_edited_items = enforces && scope.kind == kEdit && !scope.version && current->HasAssignments();
    if (!scope.version) scope.version = std::make_shared<Scope>(scope.kind == kEdit ? *current : Scope(id, enforces));
    built_scopes.push_back(&scope);
  }
  BuildVersions(built_scopes, options);
  PortChangeCollector collector(state_->cluster, !enforces, *update);
  for (auto& [id, scope] : update->scopes) {
    if (scope.kind == ScopeUpdate::Kind::kEdit) {
      collector.CollectEdit(*FindScope(id), scope.edit);
    } else {
      collector.CollectReplacement(FindScope(id), scope.version.get());
    }
    scope.edit = {};
  }
  CheckPortOwners(*this, *update);
  return update;
} catch (const WorkBudget::Exceeded&) {
  return nullptr;
}

std::shared_ptr<Scope> Store::LoadScope(const Deltas& deltas) {
  if (deltas.empty() || ScopeId{deltas[0].scope()} == ScopeId::kCluster) {
    throw InvalidDelta("a preloaded scope has no deltas, or is the cluster scope");
  }
  ScopeUpdate scope{.version = std::make_shared<Scope>(ScopeId{deltas[0].scope()}, true)};
  for (const proto::ScopeDelta& delta : deltas) {
    const bool is_incremental = delta.kind() == proto::ScopeDelta::INCREMENTAL;
    if (delta.scope() != deltas[0].scope() || !proto::ScopeDelta::Kind_IsValid(delta.kind()) ||
        (is_incremental && scope.deltas.empty())) {
      throw InvalidDelta(fmt::format("preloaded scope {} has a delta of scope {} and kind {}", deltas[0].scope(),
                                     delta.scope(), static_cast<int>(delta.kind())));
    }
    // The scope may be deleted during its transfer, and a rollback may create it again.
    if (!is_incremental) scope.deltas.clear();
    scope.deltas.push_back(&delta);
  }
  WorkBudget budget;
  BuildVersion(scope, budget);
  return std::move(scope.version);
}

std::shared_ptr<PrebuiltEdit> Store::BuildEdit(Scope base, const Deltas& deltas) {
  ScopeEdit edit;
  for (const proto::ScopeDelta& delta : deltas) {
    if (ScopeId{delta.scope()} != base.id() || delta.kind() != proto::ScopeDelta::INCREMENTAL) return nullptr;
    RunInScope(base.id(), [&] { DecodeChanges(delta, edit); });
  }
  if (!edit.ports.empty()) return nullptr;
  WorkBudget budget;
  EditReach reach = base.Apply(edit, budget);
  return std::make_shared<PrebuiltEdit>(std::move(base), std::move(reach));
}

PreparedUpdate Store::PreparePart(const Deltas& deltas, PreparedUpdate update) const try {
  if (update == nullptr) update = std::make_shared<DecodedUpdate>();
  std::vector<ScopeUpdate*> changed_scopes;
  for (const proto::ScopeDelta& delta : deltas) {
    const Scope* const current = FindScope(ScopeId{delta.scope()});
    if (current == nullptr || delta.kind() != proto::ScopeDelta::INCREMENTAL || delta.is_placement()) return nullptr;
    ScopeUpdate& scope = update->scopes[current->id()];
    if (scope.version == nullptr) scope.version = std::make_shared<Scope>(*current);
    if (scope.deltas.empty()) changed_scopes.push_back(&scope);
    scope.deltas.push_back(&delta);
  }
  WorkBudget budget;
  PortChangeCollector collector(state_->cluster, /*counts_ports=*/true, *update);
  for (ScopeUpdate* const scope : changed_scopes) {
    BuildVersion(*scope, budget);
    collector.CollectEdit(*FindScope(scope->version->id()), std::exchange(scope->edit, {}));
  }
  return update;
} catch (const InvalidDelta&) {
  return nullptr;
}

void Store::MergeParts(DecodedUpdate& parts, DecodedUpdate& update) const {
  const auto append_list = [&](auto DecodedUpdate::* list) {
    (update.*list).insert((update.*list).end(), (parts.*list).begin(), (parts.*list).end());
  };
  update.scopes.merge(parts.scopes);
  append_list(&DecodedUpdate::port_changes);
  append_list(&DecodedUpdate::changed_ports);
  append_list(&DecodedUpdate::unlinked_ports);
  append_list(&DecodedUpdate::port_counts);
  CheckPortOwners(*this, update);
}

}  // namespace epochwall::policy
