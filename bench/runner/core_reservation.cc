#include "bench/runner/core_reservation.h"

#include <fmt/format.h>

#include "cli/cluster/node_process.h"

namespace epochwall::bench {

CoreReservation::CoreReservation(double share) {
  if (sched_getaffinity(0, sizeof(data_plane_cores_), &data_plane_cores_) != 0)
    ThrowSystemError("read the CPU affinity");
  const int core_count = CPU_COUNT(&data_plane_cores_);
  const int remaining_count = std::max(1, core_count - static_cast<int>(share * core_count));
  for (int core = 0; CPU_COUNT(&data_plane_cores_) > remaining_count; ++core) CPU_CLR(core, &data_plane_cores_);
}

void CoreReservation::ConfineNode(const cluster::Node& node) const {
  const std::optional<pid_t> process = cluster::FindProcessId(node);
  if (!process || cluster::IsControlPlaneNode(node)) return;
  // A process or a thread that has exited meanwhile needs no affinity, so errors are ignored.
  std::error_code ignored;
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", *process), ignored)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof(data_plane_cores_), &data_plane_cores_);
  }
}

}  // namespace epochwall::bench
