#pragma once

#include <filesystem>

namespace epochwall {

inline constexpr uint32_t kMaxSwitchWorkerCount = 32;

// The cores that this process may use: its affinity, limited by the CPU quotas of its cgroup and of those above it,
// rounded down. At least 1. The cgroup files are read under `root`.
size_t GetAvailableCoreCount(const std::filesystem::path& root = "/");

}  // namespace epochwall
