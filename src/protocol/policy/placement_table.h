// The placement scopes that a Store holds. A scope exists while it has a holder list or a record.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "proto/policy.pb.h"
#include "protocol/policy/placement.h"

namespace epochwall::policy {

class Subscriptions;
struct CommitResult;
struct ExportCursor;

// All of one update's deltas for one placement scope.
struct PlacementEdit {
  bool replaces = false;
  std::optional<HostPlacement> host_placement;
  absl::btree_map<PortId, std::optional<PlacementRecord>> records;  // An absent value deletes.
};
using PlacementEdits = absl::btree_map<HostNumber, PlacementEdit>;

class PlacementTable {
 public:
  // Returns false if `delta` is for another kind of scope. Throws InvalidDelta.
  bool DecodeDelta(const proto::ScopeDelta& delta, PlacementEdits& edits) const;
  // `subscriptions` may be null.
  void ApplyEdits(PlacementEdits& edits, Subscriptions* subscriptions, CommitResult& result);

  std::optional<Placement> FindPlacement(PortId port) const;
  HostPlacement GetHostPlacement(HostNumber host) const;
  std::vector<PortId> ListPorts() const;
  void AppendScopeIds(std::vector<ScopeId>& ids) const;
  bool HasScope(ScopeId id) const { return scopes_.contains(HostNumber{ToNumber(id)}); }
  // As Scope::Export. The scope must exist.
  void ExportSlice(ScopeId id, ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const;

 private:
  struct HostScope {
    HostPlacement host_placement;
    absl::btree_map<PortId, PlacementRecord> records;
  };

  void ApplyEdit(HostNumber host, PlacementEdit& edit, Subscriptions* subscriptions, CommitResult& result);

  absl::btree_map<HostNumber, HostScope> scopes_;
  // A set of pairs, because a migrating port is in two scopes in the middle of an update.
  absl::btree_set<std::pair<PortId, HostNumber>> port_index_;
};

}  // namespace epochwall::policy
