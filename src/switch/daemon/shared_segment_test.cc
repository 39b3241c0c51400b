#include "switch/daemon/shared_segment.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "common/atomic_file.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageSize = SharedSegment::kPageSize;
constexpr int kEmpty = -1;

fs::path CreateTemporaryDirectory(const std::string& parent) {
  std::string name = parent + "epochwall-test-XXXXXX";
  return mkdtemp(name.data());
}

// Makes allocations past `byte_count` fail, as on a full tmpfs.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(size_t byte_count) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &original_);
    const rlimit lowered{byte_count, original_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &lowered);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &original_); }

 private:
  rlimit original_{};
};

// Destroying a SharedSegment leaves what a kill does.
class SharedSegmentTest : public testing::Test {
 protected:
  SharedSegmentTest() {
    SharedSegment segment = Open(token_path_);
    WriteMark(segment, 7);
  }
  ~SharedSegmentTest() override {
    fs::remove_all(directory_);
    fs::remove_all(segment_directory_);
  }

  SharedSegment Open(const fs::path& token_path, size_t max_size = 4 * kPageSize) const {
    return {path_, token_path, max_size};
  }
  static void WriteMark(SharedSegment& segment, uint8_t mark) {
    ASSERT_TRUE(segment.Allocate(0, kPageSize));
    segment.GetBytes().front() = mark;
  }
  int ReadMark(const fs::path& token_path) const {
    SharedSegment segment = Open(token_path);
    return segment.GetBytes().empty() ? kEmpty : segment.GetBytes().front();
  }
  size_t GetAllocatedSize() const {
    struct stat status{};
    stat(path_.c_str(), &status);
    return status.st_blocks * S_BLKSIZE;
  }

  const fs::path directory_ = CreateTemporaryDirectory(testing::TempDir());
  const fs::path segment_directory_ = CreateTemporaryDirectory("/dev/shm/");
  const fs::path token_path_ = directory_ / "token";
  const fs::path other_token_path_ = directory_ / "other";
  const fs::path path_ = segment_directory_ / "host.segment";
};

TEST_F(SharedSegmentTest, ContentsOutliveTheProcess) {
  EXPECT_EQ(ReadMark(token_path_), 7);
  EXPECT_EQ(ReadMark(token_path_), 7);
  EXPECT_EQ(fs::file_size(token_path_), 32);
}

TEST_F(SharedSegmentTest, MaxSizeLimitsGrowthButNotExistingContents) {
  EXPECT_FALSE(Open(token_path_).Allocate(4 * kPageSize, kPageSize));
  EXPECT_TRUE(Open(token_path_).Allocate(3 * kPageSize, kPageSize));
  EXPECT_EQ(Open(token_path_, kPageSize).GetBytes().size(), 4 * kPageSize);
}

TEST_F(SharedSegmentTest, ReleaseReturnsMemoryAndAllocateZeroes) {
  SharedSegment segment = Open(token_path_);
  const size_t initial_size = GetAllocatedSize();
  ASSERT_TRUE(segment.Allocate(2 * kPageSize, 2 * kPageSize));
  EXPECT_EQ(GetAllocatedSize(), initial_size + 2 * kPageSize);
  segment.Release(2 * kPageSize, 2 * kPageSize);
  EXPECT_EQ(GetAllocatedSize(), initial_size);
  EXPECT_EQ(segment.GetBytes().front(), 7);
  ASSERT_TRUE(segment.Allocate(0, kPageSize));
  EXPECT_EQ(segment.GetBytes().front(), 0);
}

TEST_F(SharedSegmentTest, MissingTokenDestroysTheContentsForGood) {
  const std::string old_token = ReadFile(token_path_);
  fs::remove(token_path_);
  {
    SharedSegment segment = Open(token_path_);
    EXPECT_TRUE(segment.GetBytes().empty());
    WriteMark(segment, 8);
  }
  WriteFileAtomically(token_path_, old_token);
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, DamagedHeaderDestroysTheContents) {
  WriteFileAtomically(path_, std::string(2 * kPageSize, 'x'));
  WriteFileAtomically(token_path_, std::string(32, '\0'));
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, MovedTokenKeepsTheContents) {
  fs::rename(token_path_, other_token_path_);
  EXPECT_EQ(ReadMark(other_token_path_), 7);
}

TEST_F(SharedSegmentTest, CopiedTokenNeverSharesContents) {
  fs::copy_file(token_path_, other_token_path_);
  {
    SharedSegment copy = Open(other_token_path_);
    EXPECT_TRUE(copy.GetBytes().empty());
    WriteMark(copy, 8);
  }
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, SecondProcessIsRefusedAndChangesNothing) {
  fs::copy_file(token_path_, other_token_path_);
  {
    const SharedSegment original = Open(token_path_);
    EXPECT_THROW(Open(other_token_path_), std::runtime_error);
  }
  EXPECT_EQ(ReadMark(token_path_), 7);
}

TEST_F(SharedSegmentTest, FullFileSystemMovesTheTableToPrivateMemory) {
  const std::string old_token = ReadFile(token_path_);
  {
    SharedSegment segment = Open(token_path_);
    ASSERT_TRUE(segment.Allocate(2 * kPageSize, kPageSize));
    const std::span<uint8_t> bytes = segment.GetBytes();
    bytes.back() = 9;
    const FileSizeLimit limit(fs::file_size(path_));
    ASSERT_TRUE(segment.Allocate(3 * kPageSize, kPageSize));
    EXPECT_FALSE(segment.IsPersistent());
    EXPECT_EQ(bytes.front(), 7);
    EXPECT_EQ(bytes.back(), 9);
  }
  WriteFileAtomically(token_path_, old_token);
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, UnusableDirectoryLeavesNoStaleTable) {
  const std::string old_token = ReadFile(token_path_);
  fs::permissions(segment_directory_, fs::perms::all);
  {
    SharedSegment segment = Open(token_path_);
    EXPECT_FALSE(segment.IsPersistent());
    EXPECT_TRUE(segment.GetBytes().empty());
    WriteMark(segment, 8);
  }
  fs::permissions(segment_directory_, fs::perms::owner_all);
  WriteFileAtomically(token_path_, old_token);
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, SegmentThatWasUnreachableForOneProcessIsDestroyed) {
  EXPECT_FALSE(SharedSegment(directory_ / "missing/parent/host.segment", token_path_, kPageSize).IsPersistent());
  EXPECT_EQ(ReadMark(token_path_), kEmpty);
}

TEST_F(SharedSegmentTest, UnlinkedFileIsRecreatedWithoutItsFreePages) {
  {
    SharedSegment segment = Open(token_path_);
    ASSERT_TRUE(segment.Allocate(kPageSize, kPageSize));
    segment.Release(kPageSize, kPageSize);
    const size_t allocated_size = GetAllocatedSize();
    const std::span<uint8_t> bytes = segment.GetBytes();
    fs::remove_all(segment_directory_);
    EXPECT_FALSE(segment.IsLinked());
    ASSERT_TRUE(segment.Recreate([](size_t page) { return page == 0; }));
    EXPECT_TRUE(segment.IsLinked());
    EXPECT_EQ(GetAllocatedSize(), allocated_size);
    ++bytes.front();
  }
  EXPECT_EQ(ReadMark(token_path_), 8);
  EXPECT_EQ(Open(token_path_).GetBytes().size(), 2 * kPageSize);
}

TEST_F(SharedSegmentTest, PrivateTableReturnsToAFileOnceThereIsRoom) {
  const auto is_allocated = [](size_t) { return true; };
  {
    SharedSegment segment = Open(token_path_);
    {
      const FileSizeLimit limit(fs::file_size(path_));
      ASSERT_TRUE(segment.Allocate(kPageSize, kPageSize));
      segment.GetBytes().back() = 9;
      EXPECT_FALSE(segment.Recreate(is_allocated));
      EXPECT_FALSE(fs::exists(token_path_));
    }
    ASSERT_TRUE(segment.Recreate(is_allocated));
    EXPECT_TRUE(segment.IsPersistent());
  }
  EXPECT_EQ(ReadMark(token_path_), 7);
  EXPECT_EQ(Open(token_path_).GetBytes().back(), 9);
}

TEST_F(SharedSegmentTest, ReusedPagesOfAnAbandonedFileDoNotExhaustTheMappings) {
  constexpr size_t kPageCount = 20'000;
  const auto count_mappings = [] {
    std::ifstream maps("/proc/self/maps");
    return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
  };
  SharedSegment segment = Open(token_path_, (kPageCount + 1) * kPageSize);
  fs::permissions(segment_directory_, fs::perms::all);
  const FileSizeLimit limit(fs::file_size(path_));
  for (size_t page = kPageCount; page > 0; page -= 2) ASSERT_TRUE(segment.Allocate(page * kPageSize, kPageSize));
  const auto peak_count = count_mappings();
  EXPECT_FALSE(segment.Recreate([](size_t page) { return page % 2 == 0; }));
  EXPECT_GT(peak_count - count_mappings(), ptrdiff_t{kPageCount / 2});
  EXPECT_EQ(segment.GetBytes().front(), 7);
}

TEST_F(SharedSegmentTest, AllocationDoesNotHideATruncation) {
  SharedSegment segment = Open(token_path_);
  fs::resize_file(path_, kPageSize);
  EXPECT_DEATH(segment.Allocate(kPageSize, kPageSize), "");
  EXPECT_EQ(fs::file_size(path_), kPageSize);
}

TEST_F(SharedSegmentTest, EachRefillRestoresTheWholeReserve) {
  SharedSegment segment = Open(token_path_, 1024 * kPageSize);
  segment.RefillReserve(/*segment_count=*/1);
  const size_t spare_size = GetAllocatedSize() - segment.GetBytes().size();
  ASSERT_GE(spare_size, size_t{1} << 20);
  for (const size_t page_count : {0, 1, 7, 300, 1}) {
    ASSERT_TRUE(page_count == 0 || segment.Allocate(segment.GetBytes().size(), page_count * kPageSize));
    segment.RefillReserve(/*segment_count=*/1);
    EXPECT_EQ(GetAllocatedSize() - segment.GetBytes().size(), spare_size) << page_count;
  }
}

TEST_F(SharedSegmentTest, SignalsDoNotFailAnAllocation) {
  constexpr size_t kSize = 32 << 20;
  SharedSegment segment = Open(token_path_, kSize);
  std::signal(SIGALRM, [](int) {});
  ualarm(500, 500);
  for (size_t offset = 0; offset < kSize; offset += 8 * kPageSize) segment.Allocate(offset, 8 * kPageSize);
  ualarm(0, 0);
  EXPECT_TRUE(segment.IsPersistent());
}

TEST_F(SharedSegmentTest, PreparesThePagesAfterALargeTable) {
  constexpr size_t kSize = size_t{8} << 20;
  {
    SharedSegment segment = Open(token_path_, 2 * kSize);
    for (size_t offset = kPageSize; offset < kSize; offset += kPageSize) {
      ASSERT_TRUE(segment.Allocate(offset, kPageSize));
      ASSERT_EQ(std::exchange(segment.GetBytes()[offset], 1), 0);
    }
    EXPECT_EQ(segment.GetBytes().size(), kSize);
  }
  SharedSegment segment = Open(token_path_, 2 * kSize);
  const std::span<uint8_t> bytes = segment.GetBytes();
  EXPECT_EQ(std::ranges::count(bytes, 1), kSize / kPageSize - 1);
  EXPECT_EQ(bytes.size(), kSize + kSize / 8);
}

}  // namespace
}  // namespace epochwall::vswitch
