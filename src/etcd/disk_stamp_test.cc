#include "etcd/disk_stamp.h"

#include <gtest/gtest.h>
#include <unistd.h>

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
  WriteDiskStamp(original, 7);
  fs::rename(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, true}));
}

TEST_F(DiskStampTest, DetectsACopy) {
  WriteDiskStamp(original, 7);
  fs::copy(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, false}));
}

TEST_F(DiskStampTest, DetectsAnOldCopyWrittenOverTheOriginal) {
  WriteDiskStamp(original, 7);
  fs::copy(original, copy);
  WriteDiskStamp(original, 8);
  fs::copy(copy, original, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, false}));
}

TEST_F(DiskStampTest, KeepsItsCounterWhenInvalidated) {
  WriteDiskStamp(original, 7);
  InvalidateDiskStamp(original);
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, false}));
}

}  // namespace
}  // namespace epochwall::etcd
