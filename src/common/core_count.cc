#include "common/core_count.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"

namespace epochwall {
namespace {

namespace fs = std::filesystem;

// Version 2 has "QUOTA PERIOD" or "max PERIOD" in one file. Version 1 has two files, and -1 for no quota.
size_t ReadQuota(const fs::path& directory) {
  int64_t quota = 0;
  int64_t period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : SIZE_MAX;
}

}  // namespace

size_t GetAvailableCoreCount(const fs::path& root) {
  cpu_set_t cores{};
  size_t count =
      sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));  // ID, controllers, path.
    if (fields.size() != 3 || !(fields[1].empty() || absl::StrContains(fields[1], "cpu"))) continue;
    fs::path directory = root / "sys/fs/cgroup" / fields[1];
    count = std::min(count, ReadQuota(directory));
    for (const fs::path& name : fs::path(fields[2]).relative_path())
      count = std::min(count, ReadQuota(directory /= name));
  }
  return std::max<size_t>(count, 1);
}

}  // namespace epochwall
