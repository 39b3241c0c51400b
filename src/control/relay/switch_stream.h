// What one subscribed switch has been sent, and the update that takes it from there to the head.
//
// No deltas are queued here: an update is assembled from the replica's shared pieces at the moment it is sent. So any
// number of epochs coalesce into one message, a slow switch costs no memory, and a resumed subscription, a changed set
// of scopes and an ordinary edit all take the same path.
//
// For a switch behind a leaf no system call dominates an update's cost, so the usual case has a shortcut: the stream
// only lists those of its scopes that have changed, however many deltas they have.
#pragma once

#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "control/relay/preloader.h"
#include "control/relay/shared_update.h"
#include "protocol/replication/replica.h"

namespace epochwall::relay {

class SwitchStream {
 public:
  SwitchStream(const proto::Subscription& subscription, OverlapCache& overlaps);

  // False while the switch is diverged from `replica`, or ahead of it with nothing to load, or has yet to report a
  // window's worth of updates, or until it is known which of its scopes a restore has changed.
  bool CanSend(const replication::Replica& replica) const;
  // Returns a serialized ControlMessage, empty if there is nothing to say, and counts it as sent. If snapshots must be
  // cached first, returns nothing and lists them in `missing_scopes`. `sends_watermark` sends even a bare watermark.
  std::optional<absl::Cord> BuildUpdate(const replication::Replica& replica, Epoch committed_epoch,
                                        const replication::LinkBudget& budget, bool sends_watermark,
                                        std::vector<ScopeId>& missing_scopes);
  enum class Listing { kNothingToSend, kListed, kNeedsBuildUpdate };
  // With kListed, `update` counts as sent.
  Listing ListDeltas(const replication::Replica& replica, bool sends_watermark,
                     absl::FunctionRef<replication::LinkBudget()> get_budget, DeltaUpdate& update);
  // These two are for a hedge, whose switch gets the skipped epochs from another relay.
  void SkipThrough(Epoch epoch) { sent_epoch_ = std::max(sent_epoch_, epoch); }
  void SkipToHead(const replication::Replica& replica);

  // The host's set of scopes may have changed.
  void InvalidateScopes() { has_current_scopes_ = false; }
  // Has the switch report as soon as it has applied `epoch`.
  void WatchEpoch(Epoch epoch);
  // Returns true if a controller is waiting for this report.
  bool HandleReport(const proto::SwitchReport& report);

  const std::string& host_id() const { return host_id_; }
  Preloader& preloader() { return preloader_; }
  // As in proto::Subscription.
  size_t min_deferring_port_count() const { return min_deferring_port_count_; }
  Epoch sent_epoch() const { return sent_epoch_; }
  bool has_started() const { return has_started_; }

 private:
  // For a switch whose start position `replica` lacks. Returns what BuildUpdate does.
  std::optional<absl::Cord> BuildLoadingUpdate(const replication::Replica& replica,
                                               std::vector<ScopeId>& missing_scopes);
  std::vector<ScopeId> ListScopes(const replication::Replica& replica) const;
  // The same for the lagging tenants of such a switch, which it takes to the head of `replica`.
  absl::Cord BuildLagUpdate(const replication::Replica& replica);
  std::vector<TenantId> ListTenantsBehind(const replication::Replica& replica) const;
  std::vector<ScopeChange> ListChanges(const replication::Replica& replica, const std::vector<ScopeId>& scopes) const;
  bool AppendScopes(const replication::Replica& replica, const std::vector<ScopeId>& scopes,
                    const replication::LinkBudget& budget, absl::Cord& message, proto::PolicyUpdate& trailer,
                    Preloader::LaggingTenants& lagging_tenants, std::vector<ScopeId>& missing_scopes) const;
  std::vector<ScopeId> ListHeldScopes() const;
  void IndexScopes(const replication::Replica& replica);
  // Appends those of `groups` that differ from what the switch holds.
  void AppendPartialGroups(const PartialGroups& groups, absl::Cord& message) const;
  void AddPendingDeltas(const replication::Replica& replica, Epoch committed_epoch,
                        const replication::LinkBudget& budget, absl::Cord& message);
  // Returns whether the switch must report that update.
  bool RecordUpdate(Epoch epoch, size_t byte_count);

  bool has_started_ = false;
  bool has_current_scopes_ = false;
  bool needs_report_ = false;
  Epoch sent_epoch_;
  Epoch watched_epoch_ = 0;
  size_t unreported_byte_count_ = 0;
  std::optional<Epoch> awaited_epoch_;  // Nothing more is sent until the switch reports it.
  std::vector<replication::PolicyHistory::ScopeIndex> scope_indexes_;  // Of `scopes_`, if `has_current_scopes_`.
  Preloader preloader_;
  OverlapCache& overlaps_;
  std::vector<ScopeId> scopes_;  // Sorted. What the switch holds whole at sent_epoch_, or as a lagging tenant.
  PartialGroups partial_groups_;
  std::string host_id_;
  size_t min_deferring_port_count_;
  replication::Position start_position_;
  proto::PendingDeltas pending_deltas_;  // What the switch has at sent_epoch_, without `deltas`.
};

}  // namespace epochwall::relay
