#include "common/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "common/atomic_file.h"

namespace epochwall {
namespace {

namespace fs = std::filesystem;

class FilesTest : public testing::Test {
 protected:
  FilesTest() { fs::create_directory(directory_); }
  ~FilesTest() override { fs::remove_all(directory_); }

  auto CountFiles() const { return std::distance(fs::directory_iterator(directory_), {}); }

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
  EXPECT_EQ(CountFiles(), 3);
}

TEST_F(FilesTest, KilledWriterLeavesNoFile) {
  WriteFileAtomically(file_, "old");
  const auto write_and_die = [this] {
    AtomicFile file(file_);
    file.Write("new");
    raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(ReadFile(file_), "old");
  EXPECT_EQ(CountFiles(), 1);
}

TEST_F(FilesTest, AtomicWriteRemovesTheFileOfAWriterKilledBeforeItsRename) {
  std::ofstream(directory_ / ".file.epochwall.tmp") << "abandoned";
  WriteFileAtomically(file_, "new");
  EXPECT_EQ(ReadFile(file_), "new");
  EXPECT_EQ(CountFiles(), 1);
}

TEST_F(FilesTest, ConcurrentAtomicWritesAllSucceed) {
  constexpr size_t kSize = 10'000;
  std::vector<std::jthread> writers;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    writers.emplace_back([this, letter] {
      for (int index = 0; index < 200; ++index) {
        WriteFileAtomically(file_, std::string(kSize, letter), 0600, /*sync=*/false);
        const std::string contents = ReadFile(file_);
        ASSERT_EQ(contents, std::string(kSize, contents[0]));
      }
    });
  }
  writers.clear();
  EXPECT_EQ(CountFiles(), 1);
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
