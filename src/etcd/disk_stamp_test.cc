#include "etcd/disk_stamp.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "absl/strings/str_replace.h"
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
  WriteDiskStamp(original, 7, 3);
  fs::rename(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, 3, true}));
}

TEST_F(DiskStampTest, ReadsVersion1) {
  WriteDiskStamp(original, 7, 3);
  const std::string text = ReadFile(original / "disk-stamp");
  std::ofstream(original / "disk-stamp") << absl::StrReplaceAll(text, {{"version=2", "version=1"}, {"member=3 ", ""}});
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, 0, true}));
}

TEST_F(DiskStampTest, DetectsACopy) {
  WriteDiskStamp(original, 7, 3);
  fs::copy(original, copy);
  EXPECT_EQ(ReadDiskStamp(copy), (DiskStamp{7, 3, false}));
}

TEST_F(DiskStampTest, DetectsAnOldCopyWrittenOverTheOriginal) {
  WriteDiskStamp(original, 7, 3);
  fs::copy(original, copy);
  WriteDiskStamp(original, 8, 3);
  fs::copy(copy, original, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, 3, false}));
}

TEST_F(DiskStampTest, KeepsItsCounterWhenInvalidated) {
  WriteDiskStamp(original, 7, 3);
  InvalidateDiskStamp(original);
  EXPECT_EQ(ReadDiskStamp(original), (DiskStamp{7, 3, false}));
}

}  // namespace
}  // namespace epochwall::etcd
