#include "control/etcd/disk_stamp.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "common/files.h"

namespace epochwall::etcd {
namespace {

namespace fs = std::filesystem;

class DiskStampTest : public ::testing::Test {
 protected:
  void SetUp() override { fs::create_directories(original); }
  void TearDown() override { fs::remove_all(root); }

  fs::path root = fs::temp_directory_path() / ("disk-stamp-test-" + std::to_string(getpid()));
  fs::path original = root / "original";
  fs::path copy = root / "copy";
};

TEST_F(DiskStampTest, SurvivesARename) {
  EXPECT_EQ(ReadDiskStamp(original), DiskStamp{});
  WriteDiskStamp(original, {7, 3, true});
  fs::rename(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, 3, true}));
}

TEST_F(DiskStampTest, DetectsACopy) {
  WriteDiskStamp(original, {7, 3, true});
  fs::copy(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, 3, false}));
}

TEST_F(DiskStampTest, DetectsAnOldCopyWrittenOverTheOriginal) {
  WriteDiskStamp(original, {7, 3, true});
  fs::copy(original, copy);
  WriteDiskStamp(original, {8, 3, true});
  fs::copy(copy, original, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, 3, false}));
}

TEST_F(DiskStampTest, KeepsItsFieldsWhenInvalidated) {
  const DiskStamp stamp{7, 3, false, true, StampCounters::Parse("etcd-0:9,etcd-1:12")};
  WriteDiskStamp(original, stamp);
  EXPECT_EQ(ReadDiskStamp(original), stamp);
  EXPECT_EQ(ReadDiskStamp(original).published.GetCounter("etcd-1"), 12);
}

TEST(StampCountersTest, MergeKeepsTheHighestCounters) {
  StampCounters counters = StampCounters::Parse("a:5,b:1,damaged");
  const StampCounters other = StampCounters::Parse("a:3,b:2,c:4");
  EXPECT_FALSE(counters.Includes(other));
  counters.Merge(other);
  EXPECT_TRUE(counters.Includes(other));
  EXPECT_EQ(counters.Format(), "a:5,b:2,c:4");
}

}  // namespace
}  // namespace epochwall::etcd
