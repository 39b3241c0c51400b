#include "switch/daemon/mapped_state_file.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/atomic_file.h"
#include "switch/daemon/file_lock.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;
using Location = MappedStateFile::Location;

constexpr size_t kStep = 64 << 10;

fs::path CreateTemporaryDirectory(const std::string& parent) {
  std::string name = parent + "epochwall-test-XXXXXX";
  return mkdtemp(name.data());
}

// Destroying a MappedStateFile without PrepareForExit leaves what a kill does.
class MappedStateFileTest : public testing::Test {
 protected:
  ~MappedStateFileTest() override {
    fs::remove_all(directory_);
    fs::remove_all(memory_directory_);
  }

  MappedStateFile Open(const fs::path& path, size_t max_size = 4 * kStep) const {
    return {path, max_size, SharedMemoryFile::Open(memory_directory_, path, "host")};
  }
  static void WriteMark(MappedStateFile& file, uint8_t mark) {
    ASSERT_TRUE(file.Grow(kStep));
    file.GetBytes()[kStep - 1] = mark;
  }
  void WriteMarkAndKill(uint8_t mark) const {
    MappedStateFile file = Open(path_);
    WriteMark(file, mark);
  }
  // -1 for an empty table.
  int ReadMark(const fs::path& path) const {
    MappedStateFile file = Open(path);
    return file.GetBytes().empty() ? -1 : file.GetBytes()[kStep - 1];
  }
  ptrdiff_t CountSharedMemoryFiles() const {
    return std::ranges::count_if(fs::directory_iterator(memory_directory_),
                                 [](const fs::directory_entry& entry) { return entry.path().extension() == ".table"; });
  }

  const fs::path directory_ = CreateTemporaryDirectory(testing::TempDir());
  const fs::path memory_directory_ = CreateTemporaryDirectory("/dev/shm/");
  const fs::path path_ = directory_ / "connections";
};

TEST_F(MappedStateFileTest, SecondLockIsRefusedUntilTheFirstIsReleased) {
  FileDescriptor lock = LockStateDirectory(directory_);
  EXPECT_THROW(LockStateDirectory(directory_), std::system_error);
  lock = FileDescriptor();
  EXPECT_TRUE(LockStateDirectory(directory_).is_open());
}

TEST_F(MappedStateFileTest, ContentsSurviveAKillInSharedMemory) {
  WriteMarkAndKill(7);
  EXPECT_TRUE(IsInMemory(path_));
  EXPECT_EQ(ReadMark(path_), 7);
  EXPECT_FALSE(Open(path_).Grow(5 * kStep));
}

TEST_F(MappedStateFileTest, WipeEmptiesTheTableAndReusesItsFile) {
  WriteMarkAndKill(7);
  fs::remove(path_);
  EXPECT_EQ(ReadMark(path_), -1);
  EXPECT_EQ(CountSharedMemoryFiles(), 1);
}

TEST_F(MappedStateFileTest, RegularFileIsImportedInPlaceOfTheSharedMemory) {
  WriteMarkAndKill(7);
  fs::remove(path_);
  WriteFileAtomically(path_, std::string(kStep, 8));
  EXPECT_EQ(ReadMark(path_), 8);
  EXPECT_TRUE(fs::is_symlink(path_));
}

TEST_F(MappedStateFileTest, ExitLeavesARegularFileAndNoSharedMemory) {
  {
    MappedStateFile file = Open(path_);
    WriteMark(file, 7);
    file.PrepareForExit();
  }
  EXPECT_EQ(fs::symlink_status(path_).type(), fs::file_type::regular);
  EXPECT_TRUE(fs::is_empty(memory_directory_));
  EXPECT_EQ(ReadMark(path_), 7);
}

TEST_F(MappedStateFileTest, ExitDoesNotUndoAWipe) {
  MappedStateFile file = Open(path_);
  WriteMark(file, 7);
  fs::remove(path_);
  file.PrepareForExit();
  EXPECT_TRUE(fs::is_empty(directory_));
  EXPECT_TRUE(fs::is_empty(memory_directory_));
}

TEST_F(MappedStateFileTest, CopiedLinkGivesACopyOfTheContents) {
  MappedStateFile original = Open(path_);
  WriteMark(original, 7);
  for (const bool has_shared_memory : {true, false}) {
    const fs::path copy_path = directory_ / (has_shared_memory ? "first" : "second");
    fs::copy_symlink(path_, copy_path);
    MappedStateFile copy = has_shared_memory ? Open(copy_path) : MappedStateFile(copy_path, kStep, std::nullopt);
    EXPECT_EQ(copy.GetBytes().back(), 7);
    WriteMark(copy, 8);
    EXPECT_EQ(original.GetBytes().back(), 7);
  }
}

TEST_F(MappedStateFileTest, DanglingLinkAfterARebootGivesAnEmptyTable) {
  WriteMarkAndKill(7);
  fs::remove_all(memory_directory_);
  EXPECT_EQ(ReadMark(path_), -1);
  WriteMarkAndKill(8);
  EXPECT_EQ(ReadMark(path_), 8);
}

TEST_F(MappedStateFileTest, DirectoryThatOthersCanUseIsRefused) {
  fs::permissions(memory_directory_, fs::perms::all);
  WriteMarkAndKill(7);
  EXPECT_EQ(Open(path_).location(), Location::kStateDirectory);
  EXPECT_EQ(ReadMark(path_), 7);
}

TEST_F(MappedStateFileTest, SecondScanRemovesOnlyOrphans) {
  WriteMarkAndKill(7);
  const MappedStateFile running = Open(directory_ / "running");
  Open(directory_ / "deleted");
  fs::remove(directory_ / "running");
  fs::remove(directory_ / "deleted");
  SharedMemoryFile::RemoveOrphans(memory_directory_, 1h);
  SharedMemoryFile::RemoveOrphans(memory_directory_, 1h);
  EXPECT_EQ(CountSharedMemoryFiles(), 3);
  SharedMemoryFile::RemoveOrphans(memory_directory_, 0s);
  EXPECT_EQ(CountSharedMemoryFiles(), 2);
  EXPECT_EQ(ReadMark(path_), 7);
}

TEST_F(MappedStateFileTest, FullSharedMemoryMovesTheFileToTheStateDirectory) {
  bool is_mounted = false;
  std::jthread([&] {
    is_mounted = unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                 mount("tmpfs", memory_directory_.c_str(), "tmpfs", 0, "size=96k,mode=700") == 0;
    if (!is_mounted) return;
    {
      MappedStateFile file = Open(path_);
      WriteMark(file, 7);
      EXPECT_EQ(file.location(), Location::kSharedMemory);
      ASSERT_TRUE(file.Grow(2 * kStep));
      EXPECT_EQ(file.location(), Location::kStateDirectory);
      ++file.GetBytes()[kStep - 1];
    }
    EXPECT_EQ(ReadMark(path_), 8);
    EXPECT_TRUE(fs::is_empty(memory_directory_));
  }).join();
  if (!is_mounted) GTEST_SKIP() << "mounting a tmpfs needs CAP_SYS_ADMIN";
}

TEST_F(MappedStateFileTest, ContinuesInAnonymousMemoryWhenNoFileCanGrow) {
  MappedStateFile file = Open(path_);
  WriteMark(file, 7);
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit lowered{kStep, original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &lowered);
  const bool has_grown = file.Grow(4 * kStep);
  setrlimit(RLIMIT_FSIZE, &original);

  ASSERT_TRUE(has_grown);
  file.GetBytes().back() = 8;
  EXPECT_EQ(file.GetBytes()[kStep - 1], 7);
  EXPECT_EQ(file.location(), Location::kAnonymousMemory);
  EXPECT_TRUE(fs::is_empty(directory_));
}

TEST_F(MappedStateFileTest, SignalsDoNotFailAnAllocation) {
  constexpr size_t kStepCount = 500;
  MappedStateFile file = Open(path_, kStepCount * kStep);
  std::signal(SIGALRM, [](int) {});
  ualarm(500, 500);
  for (size_t count = 1; count <= kStepCount; ++count) file.Grow(count * kStep);
  ualarm(0, 0);
  EXPECT_EQ(file.location(), Location::kSharedMemory);
}

}  // namespace
}  // namespace epochwall::vswitch
