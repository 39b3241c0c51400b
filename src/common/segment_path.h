// Where switches keep their connection tables. See src/switch/daemon/shared_segment.h.
#pragma once

#include <filesystem>
#include <string_view>

namespace epochwall {

// In a switch's state_dir: the token of its segment.
inline constexpr char kTokenFileName[] = "token";

// Part of /healthz while the table would not outlive the process. `node restart` looks for it, also in older switches.
inline constexpr char kPrivateTableProblem[] =
    "/dev/shm or state_dir was full or unusable: a restart will restore the connections from their replicas";

// In this user's directory in /dev/shm.
std::filesystem::path GetSegmentPath(std::string_view cluster_id, std::string_view host_id);

}  // namespace epochwall
