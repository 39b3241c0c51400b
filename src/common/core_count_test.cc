#include "common/core_count.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace epochwall {
namespace {

namespace fs = std::filesystem;

TEST(CoreCountTest, QuotaOfAnyEnclosingCgroupLimitsTheCount) {
  const fs::path root = fs::path(testing::TempDir()) / ("core_count_" + std::to_string(getpid()));
  const auto write_file = [&](const char* path, const char* text) {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  const size_t affinity_count = GetAvailableCoreCount(root);
  write_file("proc/self/cgroup", "3:cpu,cpuacct:/old\n0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(GetAvailableCoreCount(root), affinity_count);
  write_file("sys/fs/cgroup/slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(GetAvailableCoreCount(root), std::min<size_t>(affinity_count, 2));
  write_file("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(GetAvailableCoreCount(root), 1);
  fs::remove_all(root);
}

}  // namespace
}  // namespace epochwall
