#include "common/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

namespace epochwall {
namespace {

namespace fs = std::filesystem;

class FilesTest : public testing::Test {
 protected:
  FilesTest() { fs::create_directory(directory_); }
  ~FilesTest() override { fs::remove_all(directory_); }

  const fs::path directory_ = fs::path(testing::TempDir()) / ("epochwall-files-" + std::to_string(getpid()));
  const fs::path file_ = directory_ / "file";
};

TEST_F(FilesTest, AtomicWriteReplacesOnlyRegularFiles) {
  WriteFileAtomically(file_, "old");
  fs::create_symlink(file_, directory_ / "link");
  ASSERT_EQ(mkfifo((directory_ / "fifo").c_str(), 0600), 0);
  for (const char* name : {"link", "fifo"}) {
    EXPECT_THROW(WriteFileAtomically(directory_ / name, "new"), std::system_error);
    EXPECT_NE(fs::symlink_status(directory_ / name).type(), fs::file_type::regular);
  }
  EXPECT_EQ(ReadFile(file_), "old");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), {}), 3);
}

TEST_F(FilesTest, TextFileLosesItsByteOrderMark) {
  WriteFileAtomically(file_, "\xEF\xBB\xBFtext\n");
  EXPECT_EQ(ReadTextFile(file_), "text\n");
}

TEST_F(FilesTest, AtomicWriteByRootKeepsTheOwner) {
  constexpr uid_t kOwner = 12345;
  WriteFileAtomically(file_, "old");
  if (chown(file_.c_str(), kOwner, kOwner) != 0) GTEST_SKIP() << "changing a file's owner needs CAP_CHOWN";
  WriteFileAtomically(file_, "new");
  struct stat status{};
  ASSERT_EQ(stat(file_.c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kOwner);
  EXPECT_EQ(ReadFile(file_), "new");
}

}  // namespace
}  // namespace epochwall
