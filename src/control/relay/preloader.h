// Decides which of a switch's new scopes it loads beside its updates (protocol/replication/preload.h), and cuts their
// snapshots into pieces. The smallest scope goes first, and suspends the transfer of a larger one.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/relay/partial_groups.h"
#include "proto/control.pb.h"
#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

class Preloader {
 public:
  struct Selection {
    std::vector<ScopeId> pending_scopes;  // Sorted.
    PartialGroups partial_groups;         // Among `pending_scopes`.
  };

  explicit Preloader(const proto::Subscription& subscription)
      : min_item_count_(subscription.min_preload_item_count()) {}

  // Of the scopes that the switch must hold, those that the next update leaves out or sends in part. Both lists are
  // sorted. A tenant is never held without the shared groups that its rules name, whole or partial.
  Selection SelectPendingScopes(const replication::PolicyHistory& policy, const std::vector<ScopeId>& held_scopes,
                                const std::vector<ScopeId>& required_scopes, OverlapCache& overlaps) const;
  // Follows the update, and ends the preload of a scope that is no longer pending.
  void SetPendingScopes(std::vector<ScopeId> scopes);
  const std::vector<ScopeId>& pending_scopes() const { return pending_scopes_; }

  bool HasWork() const;
  // Does a bounded slice of work. Returns a serialized ControlMessage, empty while the snapshot is being exported.
  absl::Cord BuildPiece(replication::PolicyHistory& policy);
  // Returns true if the switch has just finished building a scope.
  bool HandleReport(const proto::SwitchReport& report);
  // If the switch has built `scope`, the epoch of its snapshot.
  std::optional<Epoch> FindBuiltEpoch(ScopeId scope) const;
  uint64_t GetPreloadId(ScopeId scope) const { return transfers_.at(scope).id; }

 private:
  struct Transfer {
    uint64_t id = 0;
    Epoch epoch = 0;
    absl::Cord unsent;
    bool is_built = false;
    size_t extension_count = 0;
  };

  ScopeId SelectNextScope(const policy::Store& store) const;
  // Appends the deltas since `transfer`.epoch, if they would make the installing update large.
  static void ExtendTransfer(const replication::PolicyHistory& policy, ScopeId scope, Transfer& transfer);

  size_t min_item_count_;  // 0 never preloads.
  std::vector<ScopeId> pending_scopes_;
  std::map<ScopeId, Transfer> transfers_;
  uint64_t last_id_ = 0;
};

}  // namespace epochwall::relay
