// What a SwitchCore needs from its process: threads in the daemon, scheduled events in the simulator.
#pragma once

#include <functional>

#include "common/clock.h"

namespace epochwall::vswitch {

// Work that has not run when the core is destroyed must never run.
enum class BackgroundQueue {
  kPolicy,   // Builds large updates. Edits wait for it.
  kStorage,  // Owns the policy cache, and frees what updates replace. May lag.
};

class Environment {
 public:
  virtual ~Environment() = default;

  virtual WallTime GetWallTime() = 0;
  // Each queue runs its work in order, and destroys it there too. Afterwards `finish`, unless empty, is called on the
  // core's thread, never inside this call, and SwitchCore::Poll is due.
  virtual void RunInBackground(BackgroundQueue queue, std::function<void()> work,
                               std::function<void(Instant now)> finish) = 0;
  // Follows each applied update that added, changed or removed ports, once its cache write is queued.
  virtual void HandlePortChanges(bool /*includes_local_port*/) {}
};

}  // namespace epochwall::vswitch
