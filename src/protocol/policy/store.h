// The policy at one epoch: all of it on a relay, and the scopes that its host needs on a switch.
//
// An update has two steps. Prepare decodes and validates the deltas and builds the next version of each scope, in
// O(change x log size) and without changing the store, so a switch can run it on a worker thread while it forwards.
// Commit cannot fail and only swaps the versions and indexes the changed ports, so readers see whole epochs only.
//
// An edit never touches connections. It raises its tenant's last_change, and the datapath reclassifies an entry when
// a packet finds the entry's verdict older than that. These edits leave last_change alone, because no verdict about
// existing ports can differ: hosts (except for a new tunnel address), relays, quotas, a put that repeats the current
// value, an address group rewrite that covers the same addresses, a new port whose addresses had no owner, and most
// rules and addresses that match no port. A rule that matches only some ports raises it only for those (edit_reach.h).
//
// Const methods may run concurrently with each other, never with Commit. No output depends on hash-table order.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/prefetch_list.h"
#include "proto/policy.pb.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/policy/model.h"
#include "protocol/policy/policy_view.h"
#include "protocol/policy/scope.h"
#include "protocol/policy/subscriptions.h"
#include "protocol/policy/verdict.h"

namespace epochwall::policy {

using Deltas = google::protobuf::RepeatedPtrField<proto::ScopeDelta>;

// The net effect of one update on one port. Store::FindPort gives its new value.
struct PortChange {
  enum class Kind : uint8_t { kAdded, kModified, kRemoved };
  bool operator==(const PortChange&) const = default;

  PortId port{};
  TenantId tenant{};
  Kind kind{};            // kRemoved also when the store merely stops holding the tenant.
  HostNumber old_host{};  // 0 if added or unbound.
  HostNumber new_host{};  // 0 if removed or unbound.
};

struct HostChange {
  HostNumber host{};
  bool was_defined = false;
  bool is_defined = false;
};

struct CommitResult {
  std::vector<PortChange>
      port_changes;                     // One per port, grouped by tenant. A snapshot reports every port of its tenant.
  std::vector<ScopeId> changed_scopes;  // Those edited or with a new last_change, in no order and perhaps repeated.
  bool hosts_changed = false;
  bool relay_set_changed = false;
  bool qos_policies_changed = false;
  std::vector<PortId> placement_changes;  // Sorted: every port whose FindPlacement may differ.
  bool holders_changed = false;           // Of some host.
  // Role::kDistribute only; net changes, sorted.
  std::vector<Subscription> added_subscriptions;
  std::vector<Subscription> removed_subscriptions;
  std::vector<HostChange> host_changes;
  // Role::kDistribute only. The changed scopes that only the hosts of these ports need at once.
  std::map<ScopeId, EditReach> bounded_edits;
  // What the update replaced. A switch may move it to a worker thread, to free it there.
  std::vector<std::shared_ptr<void>> garbage;
};

struct DecodedUpdate;
// Owns all of its data, and is valid for one Commit on the store that prepared it, with no other Commit in between.
using PreparedUpdate = std::shared_ptr<DecodedUpdate>;

// The next version of a lagging tenant, whose ports it leaves unchanged.
struct PrebuiltEdit {
  Scope version;
  EditReach reach;
};

struct PrepareOptions {
  WorkBudget budget;
  // From Store::LoadScope. The update first replaces the scopes of the same numbers with these.
  std::vector<std::shared_ptr<const Scope>> preloaded_scopes;
  // From Store::BuildEdit. These come before `preloaded_scopes`.
  std::vector<std::shared_ptr<const PrebuiltEdit>> prebuilt_edits;
  // Calls `task` with each index below `count`, possibly in parallel. With it, `budget` does not limit those tasks.
  std::function<void(size_t count, const std::function<void(size_t)>& task)> run_in_parallel;
};

class Store : public PolicyView {
 public:
  enum class Role {
    kEnforce,     // Compiles classifiers, for ComputeVerdict.
    kDistribute,  // Tracks which host must hold which scope; has no verdicts, last_change or address lookup.
  };

  explicit Store(Role role = Role::kEnforce);
  Store(Store&&) noexcept;
  Store& operator=(Store&&) noexcept;
  ~Store();

  // Deltas apply in order, and a scope may appear several times. An INCREMENTAL delta creates a missing scope, and
  // deleting what does not exist does nothing. Returns null if the budget is exceeded. Throws InvalidDelta.
  PreparedUpdate Prepare(const Deltas& deltas, PrepareOptions options = PrepareOptions()) const;
  // Builds a Role::kEnforce scope from a SNAPSHOT and the INCREMENTAL deltas after it. It reads no store, so commits
  // may go on meanwhile. Throws InvalidDelta.
  static std::shared_ptr<Scope> LoadScope(const Deltas& deltas);
  // The same for INCREMENTAL deltas of a copy of a held scope, which no commit may edit until the result is used.
  // Returns null if they change a port.
  static std::shared_ptr<PrebuiltEdit> BuildEdit(Scope base, const Deltas& deltas);
  // Role::kDistribute only. Prepares a large update in parts, each on top of `update`, which is null for the first. No
  // two parts may change one port, and commits in between must leave the parts' scopes alone. Returns null unless
  // `deltas` are valid edits of existing tenants or shared groups.
  PreparedUpdate PreparePart(const Deltas& deltas, PreparedUpdate update) const;
  // Moves the result of PreparePart into `update`, which must not change the same scopes. Throws InvalidDelta.
  void MergeParts(DecodedUpdate& parts, DecodedUpdate& update) const;
  // Sets applied_epoch to `epoch`.
  CommitResult Commit(Epoch epoch, PreparedUpdate update);
  // Throws InvalidDelta, and then changes nothing.
  CommitResult Apply(Epoch epoch, const Deltas& deltas) { return Commit(epoch, Prepare(deltas)); }
  // The watermark: no epoch up to `epoch` has an unapplied change to a held scope. Never lowers applied_epoch.
  void AdvanceTo(Epoch epoch) { applied_epoch_ = std::max(applied_epoch_, epoch); }

  // The hosts, ports and scopes as they are now, for other threads to read during later commits. It takes O(scopes),
  // and O(hosts) if they have changed. It may run concurrently with any const method but itself. Snapshots share a
  // Scope until it is in CommitResult::changed_scopes.
  PolicyView TakeSnapshot() const;
  static bool ChangesHostsOrPlacements(const DecodedUpdate& update);
  static bool AddsOrRemovesScopes(const DecodedUpdate& update);
  static const std::vector<PortChange>& GetPortChanges(const DecodedUpdate& update);

  // Unlike FindScope, also true for the cluster scope and placement scopes.
  bool HasScope(ScopeId id) const;
  bool IsPlacementScope(ScopeId id) const;
  size_t GetPortCount() const { return ports_.size(); }
  // Absent until the cluster scope has set one.
  const std::optional<proto::RelaySet>& GetRelaySet() const;

  // All lists are sorted by number.
  // Scans every held port: use it after a load, and CommitResult::port_changes from then on.
  std::vector<const Port*> ListPortsOnHost(HostNumber host) const;
  // Every held scope, ScopeId::kCluster first.
  std::vector<ScopeId> ListScopes() const;
  std::vector<ScopeId> ListPartialGroups() const;
  // The `max_epoch` of each.
  std::map<TenantId, Epoch> ListLaggingTenants() const;
  // The shared address groups that the tenant's rules reference.
  std::vector<ScopeId> ListSharedGroups(TenantId tenant) const;
  // A SNAPSHOT whose bytes depend only on the scope's content; a REMOVAL if the scope is not held.
  proto::ScopeDelta ExportScope(ScopeId id) const;
  // The same in slices of about `byte_limit` bytes, until `cursor` reaches Section::kEnd. The store may change between
  // them: every change assigns or deletes by key, so the slices and the scope's deltas, applied in the order in which
  // they were made, give the current scope. The cluster scope, at about 50 bytes a host, is always one slice.
  proto::ScopeDelta ExportSlice(ScopeId id, ExportCursor& cursor, size_t byte_limit) const;

  // Role::kDistribute only. Every host also holds ScopeId::kCluster, which these two leave out.
  std::vector<ScopeId> ListScopesOfHost(HostNumber host) const;
  std::vector<HostNumber> ListHostsOfScope(ScopeId scope) const;
  void ListHotMemory(PrefetchList& list) const { list.AddMembers(applied_epoch_, state_); }

 private:
  class Committer;
};

}  // namespace epochwall::policy
