// A switch's updates between their arrival and their application. One is applied at a time, and those that arrive
// meanwhile are merged into the next.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/metrics.h"
#include "proto/control.pb.h"
#include "protocol/replication/preload.h"
#include "protocol/replication/record.h"

namespace epochwall::replication {

class UpdateQueue {
 public:
  struct PolicyState {
    Position position;
    std::vector<ScopeId> scopes;
    std::vector<ScopeId> pending_scopes;        // Those that are also in `scopes` are partial groups.
    std::map<TenantId, Epoch> lagging_tenants;  // The `max_epoch` of each.
  };

  explicit UpdateQueue(const PolicyState& state) : applied_(state), received_(state) {}

  // Whether `update` continues from the last one that was added.
  bool CanAdd(const proto::PolicyUpdate& update) const;
  void Add(Instant now, QueuedUpdate queued);
  // Returns nothing if no update is waiting, or the last one has not been finished or discarded.
  std::optional<QueuedUpdate> StartUpdate();
  // Returns whether the relay asked for a report of this update.
  bool FinishUpdate(Instant now);
  // Goes back to the applied position with no scope, so that a new subscription gets snapshots of all.
  void DiscardUpdates();
  // After DiscardUpdates: queues an update that keeps the position, and removes every scope but the cluster's.
  void AddRemovalOfTenants(Instant now);

  Epoch applied_epoch() const { return applied_.position.epoch; }
  const PolicyState& applied() const { return applied_; }
  // What the switch will hold once every update is applied.
  const PolicyState& received() const { return received_; }
  const LatencyHistogram& apply_latency() const { return apply_latency_; }

 private:
  struct StartedUpdate {
    Position position;
    std::optional<PolicyState> state;  // If more than the position changes.
    Instant received_at;
    bool needs_report = false;
    bool has_deltas = false;
  };

  PolicyState applied_;
  PolicyState received_;
  std::optional<StartedUpdate> started_;
  std::optional<QueuedUpdate> waiting_;
  Instant waiting_since_;
  LatencyHistogram apply_latency_;
};

}  // namespace epochwall::replication
