// Decides which of a switch's new tenants it loads beside its updates (protocol/replication/preload.h), and cuts their
// snapshots into pieces, for one tenant at a time.
#pragma once

#include <optional>
#include <vector>

#include "proto/control.pb.h"
#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

class Preloader {
 public:
  explicit Preloader(size_t min_item_count) : min_item_count_(min_item_count) {}

  // Of the scopes that the switch must hold, those that the next update leaves out. All three lists are sorted.
  std::vector<ScopeId> SelectPendingScopes(const policy::Store& store, const std::vector<ScopeId>& held_scopes,
                                           const std::vector<ScopeId>& required_scopes) const;
  // Follows the update, and ends the preload of a scope that is no longer pending.
  void SetPendingScopes(std::vector<ScopeId> scopes);
  const std::vector<ScopeId>& pending_scopes() const { return pending_scopes_; }

  bool HasWork() const { return !pending_scopes_.empty() && (!transfer_ || !transfer_->unsent.empty()); }
  // Does a bounded slice of work. Returns a serialized ControlMessage, empty while the snapshot is being exported.
  absl::Cord BuildPiece(replication::PolicyHistory& policy);
  // Returns true if the switch has just finished building the scope.
  bool HandleReport(const proto::SwitchReport& report);
  // If the switch has built `scope`, the epoch of its snapshot.
  std::optional<Epoch> FindBuiltEpoch(ScopeId scope) const;
  uint64_t last_id() const { return last_id_; }

 private:
  struct Transfer {
    ScopeId scope{};
    Epoch epoch = 0;
    absl::Cord unsent;
    bool is_built = false;
  };

  size_t min_item_count_;  // 0 never preloads.
  std::vector<ScopeId> pending_scopes_;
  std::optional<Transfer> transfer_;
  uint64_t last_id_ = 0;
};

}  // namespace epochwall::relay
