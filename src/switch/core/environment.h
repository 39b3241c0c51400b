// What a SwitchCore needs from its process: threads in the daemon, scheduled events in the simulator.
#pragma once

#include <functional>

#include "common/clock.h"
#include "common/ip_address.h"

namespace epochwall::proto {
class FlowAnswer;
class FlowQuery;
}  // namespace epochwall::proto

namespace epochwall::vswitch {

// Work that has not run when the core is destroyed must never run.
enum class BackgroundQueue {
  kPolicy,   // Builds large updates. Edits wait for it.
  kStorage,  // Owns the policy cache, and frees what updates replace. May lag.
  kPreload,  // Builds large tenants that are new to this host.
  kLag,      // Builds the edits of lagging tenants, whose leases do not outlast a build on kPreload.
  kQuery,    // Builds dry runs and encodes large answers.
};

class Environment {
 public:
  virtual ~Environment() = default;

  virtual WallTime GetWallTime() = 0;
  // Each queue runs its work in order, and destroys it there too. Afterwards `finish`, unless empty, is called on the
  // core's thread, never inside this call, and SwitchCore::Poll is due.
  virtual void RunInBackground(BackgroundQueue queue, std::function<void()> work,
                               std::function<void(Instant now)> finish) = 0;
  // Calls `task` with each index below `count`, and returns when all have finished. Callable from any thread.
  virtual void RunInParallel(size_t count, const std::function<void(size_t)>& task) {
    for (size_t index = 0; index < count; ++index) task(index);
  }
  // Calls `finish` as RunInBackground does. Returns false instead if the process keeps no flow log.
  virtual bool StartFlowSearch(const proto::FlowQuery& /*query*/,
                               const std::function<void(proto::FlowAnswer&)>& /*finish*/) {
    return false;
  }
  // Called for an update that adds, changes or removes ports, before any worker processes a packet under it.
  virtual void CheckAttachedDevices() {}
  // Whether a NAT rule leads from `udp_address`, to which no socket is bound, to a receiver.
  virtual bool HasTranslatedListener(Endpoint /*udp_address*/) { return false; }
  // Follows each applied update that added, changed or removed ports, once its cache write is queued.
  virtual void HandlePortChanges(bool /*includes_local_port*/) {}
};

}  // namespace epochwall::vswitch
