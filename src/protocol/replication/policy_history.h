// The whole policy at one epoch, and each scope's recent deltas.
//
// A delta is serialized once, as a ControlMessage. Protocol Buffers merges concatenated messages, so an update for any
// switch is a concatenation of these shared pieces, and no queue is kept per switch: what a switch lacks follows from
// its epoch. A snapshot is exported in slices, and its scope's deltas are appended to it from the first slice on, so
// edits neither wait for an export nor force it to be repeated.
//
// A scope's deltas outlast the log's records for as long as they are smaller than its snapshot. So a switch that
// returns after any time gets the smaller of the two for each changed scope: see journal/catch-up.md.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/container/node_hash_map.h"
#include "absl/strings/cord.h"
#include "proto/control.pb.h"
#include "protocol/policy/store.h"
#include "protocol/replication/staged_deltas.h"

namespace epochwall::replication {

class PolicyHistory {
 public:
  struct Delta {
    Epoch epoch = 0;
    absl::Cord message;  // A Cord, so that no large delta is copied for each switch.
    size_t offset = 0;   // The total size of the scope's earlier deltas.
  };
  // The first `offset` bytes of a snapshot have the items before `cursor`, as of `epoch`.
  struct SliceStart {
    size_t offset = 0;
    Epoch epoch = 0;
    policy::ExportCursor cursor;
  };
  // Stands for a scope in MayHaveChangedAfter, until this object is replaced.
  enum class ScopeIndex : uint32_t { kUnknown = 0 };

  // These two throw policy::InvalidDelta, and then change nothing. `epoch` must follow the last one.
  PolicyHistory(Epoch epoch, const policy::Deltas& snapshots);
  // `staged`, for which CanAppend must hold, precedes `deltas`.
  policy::CommitResult Append(Epoch epoch, const policy::Deltas& deltas, StagedDeltas* staged = nullptr);
  void StagePart(const policy::Deltas& deltas, StagedDeltas& staged) const;
  // False if another epoch or `deltas` change one of the scopes in `staged`.
  bool CanAppend(const StagedDeltas& staged, const policy::Deltas& deltas) const;
  // The log no longer has the epochs up to and including `epoch`.
  void TrimThrough(Epoch epoch, bool keeps_old_deltas = false);
  // For the receiver of a snapshot at the current epoch. Leaves out `fingerprints`.
  void ExportHistory(proto::SnapshotHistory& history) const;
  // Call right after the constructor. Throws policy::InvalidDelta.
  void ImportHistory(const proto::SnapshotHistory& history);
  // `scope`, unchanged since this object was constructed, also had its content from `epoch` of the previous generation.
  void SetUnchangedSince(ScopeId scope, Epoch epoch);

  const policy::Store& store() const { return store_; }
  // Every later delta is in the log.
  Epoch GetBaseEpoch() const { return entries_.empty() ? store_.applied_epoch() : entries_.front().epoch - 1; }
  // Sorted. The hosts that had to apply something at `epoch`, or all hosts if it is older than the log.
  std::vector<HostNumber> ListAffectedHosts(Epoch epoch) const;
  // The last epoch up to `epoch` that changed `scope`, or the base epoch if the log has none.
  Epoch GetLastChangeEpoch(ScopeId scope, Epoch epoch) const;
  // The hosts from which a change of `scope` in (`after`, `before`) took that scope, each with that change's epoch.
  std::vector<std::pair<Epoch, HostNumber>> ListRemovals(ScopeId scope, Epoch after, Epoch before) const;
  std::vector<HostNumber> ListAllHosts() const;
  std::vector<HostNumber> ListHostsDeletedAfter(Epoch epoch) const;
  // Also true if `epoch` is older than the log.
  bool ChangesScope(Epoch epoch, ScopeId scope) const;
  // The first epoch from `min_epoch` on at which the current `subscription` existed. `min_epoch` is in the log.
  Epoch FindSubscriptionEpoch(const policy::Subscription& subscription, Epoch min_epoch) const;
  // No later epoch has taken a scope from `host`.
  Epoch GetLastRemovalEpoch(HostNumber host) const;
  // No later epoch has added, changed or removed one of the tenant's ports on the host, which holds the tenant.
  Epoch GetLastPortChangeEpoch(const policy::Subscription& subscription) const;
  // No later epoch has changed which shared groups the rules of `tenant` name.
  Epoch GetLastReferenceEpoch(TenantId tenant) const;
  Epoch GetLastChange(ScopeId scope) const;
  bool HasChangedAfter(ScopeId scope, Epoch epoch) const { return GetLastChange(scope) > epoch; }
  // Most of a switch's scopes are unchanged at each update. These two say so from the processor's cache.
  ScopeIndex FindScopeIndex(ScopeId scope) const;
  bool MayHaveChangedAfter(ScopeIndex index, Epoch epoch) const { return last_changes_[ToNumber(index)] > epoch; }
  // Sorted. The hosts that hold `scope` now.
  const std::vector<HostNumber>& GetHostsOfScope(ScopeId scope);

  // Appends the deltas of `scope` after `epoch`. Returns false, and appends nothing, if some are no longer kept.
  bool AppendDeltas(ScopeId scope, Epoch epoch, absl::Cord& message) const;
  // The same, with pointers that are valid until the next Append or TrimThrough.
  bool AppendDeltas(ScopeId scope, Epoch epoch, std::vector<const Delta*>& deltas) const;
  // The size of what those would append, in logarithmic time.
  std::optional<size_t> FindDeltaSize(ScopeId scope, Epoch epoch) const;
  // Returns null unless CacheSnapshots has covered `scope`. An Append may evict it.
  const absl::Cord* FindSnapshot(ScopeId scope) const;
  // FindSnapshot must have one. Only a snapshot of several slices has any.
  const std::vector<SliceStart>& GetSliceStarts(ScopeId scope) const {
    return histories_.at(scope).snapshot->slice_starts;
  }
  // Does a bounded slice of work, and returns how many of the first `scopes` are cached.
  size_t CacheNextSnapshots(std::span<const ScopeId> scopes);
  // The same, but returns true once all of `scopes` are cached.
  bool CacheSnapshots(std::span<const ScopeId> scopes) { return CacheNextSnapshots(scopes) == scopes.size(); }

 private:
  struct Entry {
    Epoch epoch = 0;
    absl::InlinedVector<ScopeId, 1> scopes;           // One for each delta.
    absl::InlinedVector<ScopeId, 1> enforced_scopes;  // Sorted. A holder enforces nothing, so no placement scope is.
    // The cluster scope's included. Undoing these gives an earlier epoch's hosts, which would be large to keep.
    std::vector<policy::Subscription> added_subscriptions;
    std::vector<policy::Subscription> removed_subscriptions;
  };
  struct Snapshot {
    bool IsComplete() const { return cursor.section == policy::ExportCursor::Section::kEnd; }

    absl::Cord message;
    policy::ExportCursor cursor;
    size_t byte_limit = 0;                 // Deltas that take `message` past this evict it.
    std::vector<SliceStart> slice_starts;  // Except the first.
  };
  struct ScopeHistory {
    Epoch complete_after = 0;  // `deltas` has every delta after this epoch.
    std::deque<Delta> deltas;
    absl::Cord joined_deltas;  // So that a long range costs each switch no step for each delta.
    size_t end_offset = 0;     // That of the next delta.
    Epoch last_reference_epoch = 0;
    std::optional<Snapshot> snapshot;
    std::optional<std::vector<HostNumber>> hosts;  // Absent until needed.
  };

  const Entry* FindEntry(Epoch epoch) const;
  std::vector<HostNumber> ListHostsOfScope(ScopeId scope) const;
  void SetLastChange(ScopeId scope, Epoch epoch);
  // In bytes: about the size of the scope's snapshot.
  size_t GetMaxOldDeltaSize(ScopeId scope) const;
  ScopeHistory& GetHistory(ScopeId scope);
  void AddDelta(Epoch epoch, ScopeId scope, absl::Cord message);
  void RecordSubscriptions(const policy::CommitResult& result, Entry& entry);

  policy::Store store_{policy::Store::Role::kDistribute};
  Epoch loaded_epoch_;
  Epoch first_epoch_;      // Every later change of an existing scope is known. At most `loaded_epoch_`.
  Epoch lag_base_epoch_;   // The same for changes of ports and of shared group references.
  Epoch forgotten_epoch_;  // The deltas of a scope that was deleted up to this epoch may be forgotten.
  std::shared_ptr<const void> identity_ = std::make_shared<bool>();
  std::deque<Entry> entries_;
  absl::node_hash_map<ScopeId, ScopeHistory> histories_;  // A missing scope has not changed since first_epoch_.
  absl::flat_hash_map<ScopeId, ScopeIndex> scope_indexes_;
  std::vector<Epoch> last_changes_{UINT64_MAX};  // By ScopeIndex. At least `first_epoch_`.
  absl::flat_hash_map<HostNumber, Epoch> last_removals_;
  absl::flat_hash_map<std::pair<HostNumber, TenantId>, Epoch> last_port_changes_;
};

}  // namespace epochwall::replication
