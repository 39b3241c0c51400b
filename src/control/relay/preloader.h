// Decides which of a switch's new scopes it loads beside its updates (protocol/replication/preload.h), and cuts their
// snapshots into pieces. The deltas of lagging tenants (lagging_tenants.h) travel in the same way. The smallest
// transfer goes first, and suspends a larger one.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "control/relay/partial_groups.h"
#include "proto/control.pb.h"
#include "protocol/replication/messages.h"
#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

// What a switch lacks of one scope.
struct ScopeChange {
  ScopeId scope{};
  Epoch base_epoch = 0;
  size_t byte_count = 0;
  bool has_deltas = false;  // Otherwise it needs the snapshot.
  bool is_held = false;
};

// In bytes. 0 unless `scope` is a tenant or a shared group.
size_t EstimateSnapshotSize(const policy::Store& store, ScopeId scope);
// Whether large deltas of `delta_size` bytes have left a tenant or shared group smaller than themselves.
bool IsSnapshotSmaller(const policy::Store& store, ScopeId scope, size_t delta_size);

class Preloader {
 public:
  struct Selection {
    std::vector<ScopeId> pending_scopes;  // Sorted.
    PartialGroups partial_groups;         // Among `pending_scopes`.
  };

  // The `max_epoch` of each.
  using LaggingTenants = std::map<TenantId, Epoch>;

  explicit Preloader(const proto::Subscription& subscription);

  // Of the scopes that the switch must hold, those that the next update leaves out or sends in part. Both lists are
  // sorted. A tenant is never held without the shared groups that its rules name, whole or partial.
  Selection SelectPendingScopes(const replication::PolicyHistory& policy, const std::vector<ScopeId>& held_scopes,
                                const std::vector<ScopeId>& required_scopes, OverlapCache& overlaps) const;
  // These two follow the update, and end the transfers that it has made obsolete.
  void SetPendingScopes(std::vector<ScopeId> scopes);
  void SetLaggingTenants(LaggingTenants tenants);
  const std::vector<ScopeId>& pending_scopes() const { return pending_scopes_; }
  const LaggingTenants& lagging_tenants() const { return lagging_tenants_; }
  bool IsIdle() const { return pending_scopes_.empty() && lagging_tenants_.empty(); }
  // Whether a lagging tenant's transfer has yet to start.
  bool HasWaitingTenant() const;
  // Those of `changes` that the next update leaves out. It takes the smallest that fit into `budget`.
  LaggingTenants SelectLaggingTenants(const std::vector<ScopeChange>& changes, const replication::LinkBudget& budget,
                                      absl::FunctionRef<bool(const ScopeChange&)> can_lag) const;
  // Whether `scope` is a shared group that has changed so much after `epoch` that the switch should load it again.
  bool IsWorthReloading(const replication::PolicyHistory& policy, ScopeId scope, Epoch epoch,
                        const replication::LinkBudget& budget) const;
  // In bytes. Smaller deltas lag only if their link is full.
  size_t min_lag_size() const { return min_lag_size_; }

  void DiscardResumePoint() { resume_point_.reset(); }

  bool HasWork() const;
  // Does a bounded slice of work. Returns a serialized ControlMessage, empty while the snapshot is being exported.
  // A piece has about `window_size` bytes, because a smaller transfer or a large update waits for its end.
  absl::Cord BuildPiece(replication::PolicyHistory& policy, size_t window_size);
  // Returns true if the switch has just finished building a scope.
  bool HandleReport(const proto::SwitchReport& report);
  // If the switch has built `scope`, the epoch that the transfer has taken it to.
  std::optional<Epoch> FindBuiltEpoch(ScopeId scope) const;
  uint64_t GetPreloadId(ScopeId scope) const { return transfers_.at(scope).id; }

 private:
  struct Transfer {
    uint64_t id = 0;
    Epoch epoch = 0;
    absl::Cord unsent;
    bool is_built = false;
    size_t extension_count = 0;
    Epoch base_epoch = 0;                                              // 0 for a snapshot.
    size_t sent_byte_count = 0;                                        // Also by earlier relays.
    std::deque<replication::PolicyHistory::SliceStart> resume_points;  // In `unsent`, with offsets from the start.
  };

  ScopeId SelectNextScope(const replication::PolicyHistory& policy) const;
  // Returns false while the snapshot is being exported.
  bool StartTransfer(replication::PolicyHistory& policy, ScopeId scope);
  // Returns false, and changes nothing, if `transfer` cannot continue from `point`.
  static bool ResumeTransfer(const replication::PolicyHistory& policy, const proto::ResumePoint& point,
                             Transfer& transfer);
  // Both add resume points. The first appends the deltas in (`after`, `last`], or returns false.
  static bool AppendDeltas(const replication::PolicyHistory& policy, ScopeId scope, Epoch after, Epoch last,
                           const policy::ExportCursor& cursor, Transfer& transfer);
  static void AppendSnapshot(const replication::PolicyHistory& policy, ScopeId scope, size_t offset, Epoch min_epoch,
                             Transfer& transfer);
  // Appends the deltas since `transfer`.epoch, if they would make the installing update large.
  static void ExtendTransfer(const replication::PolicyHistory& policy, ScopeId scope, Transfer& transfer);

  size_t min_item_count_;  // 0 never preloads.
  size_t min_lag_size_;
  std::vector<ScopeId> pending_scopes_;
  LaggingTenants lagging_tenants_;
  std::map<ScopeId, Transfer> transfers_;
  uint64_t last_id_ = 0;
  std::optional<proto::ResumePoint> resume_point_;
};

}  // namespace epochwall::relay
