// A large tenant that a switch loads beside its updates.
//
// Loading one can take seconds, and updates apply in order, so inside an update it would hold up every other tenant's
// edits and let the leases lapse. The relay therefore leaves the tenant out of the switch's scopes, which is safe
// because a switch has no verdict for a tenant that it does not hold, and sends its snapshot in pieces. Once the switch
// has built it, an ordinary update installs it together with the tenant's later deltas. See
// journal/tenant-preloading.md.
//
// A held tenant's large edits are loaded in the same way, while it lags (control/relay/lagging_tenants.h).
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "proto/control.pb.h"
#include "protocol/policy/store.h"
#include "protocol/replication/link.h"

namespace epochwall::replication {

struct Preload {
  // Turns `pieces` into `deltas` and `scope` or `edit`, or sets `error`. May run on any thread.
  void BuildScope();
  // Keeps only the last resume point up to `epoch`, and the bytes before it. Returns false if there is none.
  bool TruncateToResumePoint(Epoch epoch);

  LinkId link = LinkId::kNone;
  uint64_t id = 0;
  ScopeId scope_id{};
  Epoch base_epoch = 0;                 // To which the deltas apply. 0 if they begin with a snapshot.
  std::unique_ptr<policy::Scope> base;  // A copy of the scope at `base_epoch`, if the switch has applied that.
  std::vector<std::string> pieces;
  std::vector<proto::ResumePoint> resume_points;  // Ascending.
  policy::Deltas deltas;
  std::shared_ptr<const policy::Scope> scope;
  std::shared_ptr<const policy::PrebuiltEdit> edit;  // Null if the update has to apply `deltas`.
  std::string error;
  std::atomic<bool> is_discarded = false;
};

// A task for a background queue. It skips a preload that was discarded while it waited, so that the next one waits for
// at most one such build.
struct PreloadBuildTask {
  void operator()() const {
    if (!preload->is_discarded) preload->BuildScope();
  }

  std::shared_ptr<Preload> preload;
};

// An update, and the scopes that it installs before its deltas apply.
struct QueuedUpdate {
  // For Store::Prepare of `update`.
  policy::PrepareOptions MakePrepareOptions() const;
  // The same change without preloads: their deltas, then those of `update`.
  proto::PolicyUpdate TakeWholeUpdate();

  proto::PolicyUpdate update;
  std::vector<std::shared_ptr<Preload>> preloads;
};

// Folds the next update's `pending_deltas` into those of the earlier updates. The result has `continues_previous` if
// all of them have.
void MergePendingDeltas(const proto::PendingDeltas& later, proto::PendingDeltas& merged);
// Keeps the entries that mark omitted deltas.
proto::PendingDeltas CopyWithoutDeltas(const proto::PendingDeltas& pending);
// Completes an update that has a `snapshot_epoch`. Returns false if `pending` does not cover it, or is malformed.
bool AppendPendingDeltas(const proto::PendingDeltas& pending, proto::PolicyUpdate& update);

}  // namespace epochwall::replication
