// Keeps switches and hosts off some of this machine's cores.
//
// A real control plane has machines of its own. Beside a thousand busy switches it would get one process's share of
// the CPU, and a run would measure the kernel's scheduler (journal/benchmark-method.md).
#pragma once

#include <sched.h>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::bench {

class CoreReservation {
 public:
  // Reserves `share` of the cores that this process may use, rounded down, and never all of them.
  explicit CoreReservation(double share);

  // Confines `node` to the other cores if it is a running switch or host.
  void ConfineNode(const cluster::Node& node) const;

 private:
  cpu_set_t data_plane_cores_{};
};

}  // namespace epochwall::bench
