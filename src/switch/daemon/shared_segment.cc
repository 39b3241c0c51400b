#include "switch/daemon/shared_segment.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "common/atomic_file.h"
#include "common/crypto.h"
#include "common/file_lock.h"
#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

// Each can add two of the 65,530 mappings that a process may have.
constexpr size_t kMaxPrivateMappingCount = 8192;

// 2,000 switches on one machine reserve 2 GiB, but together never more than an eighth of the file system.
constexpr size_t kMaxReserveSize = size_t{1} << 20;
constexpr size_t kReserveDivisor = 8;

// An eighth of the table's size is prepared, within these bounds.
constexpr size_t kMinPreparedSize = size_t{1} << 20;
constexpr size_t kMaxPreparedSize = size_t{4} << 20;
// Each step locks the file and the process's mappings.
constexpr size_t kPreparationStepSize = size_t{64} << 10;

struct Header {
  std::array<char, 8> magic = {'E', 'W', 'S', 'E', 'G', 'M', 'T', '\n'};
  uint32_t version = 1;
  uint32_t reserved = 0;
  std::array<char, 32> token{};
  std::array<char, PATH_MAX> token_path{};
};

// The result has an empty `token_path` if `file` has no valid header.
Header ReadHeader(const FileDescriptor& file) {
  Header header;
  if (pread(file.get(), &header, sizeof(header), 0) != sizeof(header) || header.magic != Header().magic ||
      header.version != Header().version || header.token_path.back() != 0) {
    return {};
  }
  return header;
}

bool ContainsToken(const fs::path& path, const Header& header) {
  try {
    return std::ranges::equal(ReadFile(path), header.token);
  } catch (const std::system_error&) {
    return false;
  }
}

// On tmpfs any signal interrupts the call.
bool CallFallocate(const FileDescriptor& file, int mode, size_t offset, size_t size) {
  return TEMP_FAILURE_RETRY(fallocate(file.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size))) == 0;
}

// Any user can create names in /dev/shm.
void CreatePrivateDirectory(const fs::path& directory) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) ThrowSystemError("create " + directory.string());
  struct stat status{};
  if (lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    errno = EACCES;
    ThrowSystemError(fmt::format("{} is not a directory of user {} with mode 0700", directory.string(), geteuid()));
  }
}

// The contents are destroyed before a new token is written, so a kill at any point leaves them current or absent.
Header ResetFile(const FileDescriptor& file, const fs::path& token_path) {
  if (ftruncate(file.get(), 0) != 0) ThrowSystemError("truncate");
  Header header;
  std::ranges::copy(absl::BytesToHexString(GenerateRandomBytes(header.token.size() / 2)), header.token.begin());
  fs::remove(token_path);
  WriteFileAtomically(token_path, {header.token.begin(), header.token.end()}, 0600, /*sync=*/false);
  return header;
}

void WriteHeader(const FileDescriptor& file, Header header, const fs::path& token_path) {
  header = {.token = header.token};
  token_path.native().copy(header.token_path.data(), header.token_path.size() - 1);
  if (!CallFallocate(file, 0, 0, SharedSegment::kPageSize) ||
      pwrite(file.get(), &header, sizeof(header), 0) != sizeof(header)) {
    ThrowSystemError("write the header");
  }
}

// A tmpfs without a size limit reports no blocks.
bool HasRoom(const fs::path& directory, size_t byte_count) {
  struct statvfs status{};
  return statvfs(directory.c_str(), &status) == 0 &&
         (status.f_blocks == 0 || status.f_bavail * status.f_frsize >= byte_count);
}

}  // namespace

SharedSegment::SharedSegment(fs::path path, const fs::path& token_path, size_t max_size, FileDescriptor shared_file)
    : path_(std::move(path)),
      token_path_(fs::canonical(token_path.parent_path()) / token_path.filename()),
      file_(std::move(shared_file)),
      max_size_(max_size) {
  try {
    if (!file_.is_open()) {
      file_ = LockFile(kLockTimeout);
      CheckToken();
    }
  } catch (const std::system_error& error) {
    Invalidate(error.what());
    file_ = FileDescriptor();
  }
  mapping_ = MapMemory(file_);
}

SharedSegment::~SharedSegment() {
  FinishPreparation();
  munmap(mapping_, kHeaderSize + max_size_);
}

bool SharedSegment::Allocate(size_t offset, size_t size) {
  if (offset + size > max_size_) return false;
  // Extending the file would replace the lost pages by zeros, which the next start would take for a current table.
  if (IsTruncated()) std::raise(SIGBUS);
  const bool is_prepared = offset >= size_ && offset + size <= prepared_end_;
  if (IsPersistent() && !is_prepared && !CallFallocate(file_, 0, kHeaderSize + offset, size)) {
    if (offset < size_ && size_ + size <= reserve_end_) return false;  // The caller takes a new page instead.
    Invalidate(std::generic_category().message(errno));
    has_abandoned_file_ = true;
  }
  if (has_abandoned_file_ && offset < size_) ++private_mapping_count_;
  // Other workers may be writing to the pages that the file has, so those stay where they are.
  if (has_abandoned_file_ && mmap(mapping_ + kHeaderSize + offset, size, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    return false;
  }
  // The rest is zero already. Its page faults then happen outside the caller's lock, which all workers share.
  if (offset < size_) std::ranges::fill(GetBytes().subspan(offset, std::min(size, size_ - offset)), 0);
  if (offset + size <= size_) return true;
  size_ = offset + size;
  if (size_ >= next_preparation_size_) StartPreparation();
  return true;
}

bool SharedSegment::IsTruncated() const {
  const size_t min_size = kHeaderSize + std::max(size_.load(), prepared_end_.load());
  struct stat status{};
  return IsPersistent() && fstat(file_.get(), &status) == 0 && std::cmp_less(status.st_size, min_size);
}

void SharedSegment::StartPreparation() {
  const size_t size = std::min(size_ / 8 / kPageSize * kPageSize, kMaxPreparedSize);
  if (size < kMinPreparedSize || (preparation_.valid() && preparation_.wait_for(0s) == std::future_status::timeout))
    return;
  next_preparation_size_ = size_ + size / 4;
  preparation_ = std::async([this, start = std::max(size_.load(), prepared_end_.load()),
                             end = std::min(size_ + size, max_size_)] { PreparePages(start, end); });
}

void SharedSegment::PreparePages(size_t start, size_t end) {
  if (!HasSpareRoom(2 * kMaxPreparedSize)) return;
  // Pages below `size_` may have been released again.
  while ((start = std::max(start, size_.load())) < end) {
    const size_t size = std::min(kPreparationStepSize, end - start);
    if (IsTruncated() || !CallFallocate(file_, 0, kHeaderSize + start, size)) return;
    prepared_end_ = start + size;
    madvise(mapping_ + kHeaderSize + start, size, MADV_POPULATE_WRITE);  // Linux has it since 5.14.
    start += size;
  }
}

void SharedSegment::FinishPreparation() {
  if (preparation_.valid()) preparation_.wait();
  prepared_end_ = 0;
}

bool SharedSegment::HasSpareRoom(size_t size) const {
  struct statvfs status{};
  return IsPersistent() && fstatvfs(file_.get(), &status) == 0 &&
         (status.f_blocks == 0 ||
          status.f_bavail * status.f_frsize >=
              std::min(status.f_blocks / 2 * status.f_frsize + size, size * segment_count_.load()));
}

void SharedSegment::RefillReserve(size_t segment_count) {
  segment_count_ = segment_count;
  const size_t start = size_;
  struct statvfs status{};
  if (reserve_end_ >= start + kMaxReserveSize || !IsPersistent() || fstatvfs(file_.get(), &status) != 0) return;
  const size_t share =
      status.f_blocks == 0 ? SIZE_MAX : status.f_blocks * status.f_frsize / kReserveDivisor / segment_count;
  const size_t end = start + std::min({kMaxReserveSize, share / kPageSize * kPageSize, max_size_ - start});
  // The kernel visits each page of the range, also those that it has.
  const size_t offset = std::max(start, reserve_end_.load());
  if (offset < end && CallFallocate(file_, FALLOC_FL_KEEP_SIZE, kHeaderSize + offset, end - offset)) reserve_end_ = end;
}

void SharedSegment::Release(size_t offset, size_t size) {
  uint8_t* const start = mapping_ + kHeaderSize + offset;
  // The first fails for private memory.
  if (madvise(start, size, MADV_REMOVE) != 0) madvise(start, size, MADV_DONTNEED);
}

void SharedSegment::RefreshSize() {
  struct stat status{};
  if (fstat(file_.get(), &status) != 0) ThrowSystemError("read the status");
  size_ = status.st_size - kHeaderSize;
}

bool SharedSegment::IsLinked() const {
  struct stat status{};
  return IsPersistent() && fstat(file_.get(), &status) == 0 && status.st_nlink > 0;
}

bool SharedSegment::Recreate(PageFilter is_allocated) {
  FinishPreparation();
  size_t byte_count = kHeaderSize;
  for (size_t page = 0; page < size_ / kPageSize; ++page) byte_count += is_allocated(page) ? kPageSize : 0;
  bool has_new_file = false;
  try {
    if (private_mapping_count_ > kMaxPrivateMappingCount) MovePages(FileDescriptor(), is_allocated);
    CreatePrivateDirectory(path_.parent_path());
    // With less room a private table would soon be private again, and each move pauses forwarding.
    if (!HasRoom(path_.parent_path(), IsPersistent() ? byte_count : 2 * byte_count)) return false;
    FileDescriptor file = LockFile(Duration());
    const Header header = ResetFile(file, token_path_);
    has_new_file = true;
    MovePages(std::move(file), is_allocated);
    WriteHeader(file_, header, token_path_);  // Last, because it makes the contents valid.
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot recreate {}: {}", path_.string(), error.what());
    if (has_new_file) Invalidate(error.what());
    return false;
  }
  spdlog::info("the connection table is in {} again", path_.string());
  return true;
}

void SharedSegment::MovePages(FileDescriptor file, PageFilter is_allocated) {
  if (file.is_open() && ftruncate(file.get(), static_cast<off_t>(kHeaderSize + size_)) != 0) ThrowSystemError("extend");
  const size_t mapping_size = kHeaderSize + max_size_;
  uint8_t* const copy = MapMemory(file);
  absl::Cleanup unmap_copy = [&] { munmap(copy, mapping_size); };
  for (size_t page = 0; page < size_ / kPageSize; ++page) {
    if (!is_allocated(page)) continue;
    const size_t offset = kHeaderSize + page * kPageSize;
    if (file.is_open() && !CallFallocate(file, 0, offset, kPageSize)) ThrowSystemError("allocate");
    std::copy_n(mapping_ + offset, kPageSize, copy + offset);
  }
  if (mremap(copy, mapping_size, mapping_size, MREMAP_MAYMOVE | MREMAP_FIXED, mapping_) == MAP_FAILED) {
    ThrowSystemError("remap the connection table");
  }
  std::move(unmap_copy).Cancel();
  file_ = std::move(file);
  has_abandoned_file_ = false;
  private_mapping_count_ = 0;
  reserve_end_ = 0;
}

FileDescriptor SharedSegment::LockFile(Duration timeout) const {
  CreatePrivateDirectory(path_.parent_path());
  FileDescriptor file;
  // The file may be removed between open and flock.
  for (struct stat status{}; status.st_nlink == 0;) {
    file = OpenFile(path_, O_RDWR | O_CREAT);
    if (!WaitForFileLock(file, timeout))
      throw std::runtime_error("another switch of this host is using " + path_.string());
    if (fstat(file.get(), &status) != 0) ThrowSystemError("read the status");
  }
  return file;
}

void SharedSegment::CheckToken() {
  Header header = ReadHeader(file_);
  const fs::path previous_path = header.token_path.data();
  std::error_code ignored;
  const bool is_copy = !fs::equivalent(previous_path, token_path_, ignored) && ContainsToken(previous_path, header);
  if (previous_path.empty() || is_copy || !ContainsToken(token_path_, header)) header = ResetFile(file_, token_path_);
  WriteHeader(file_, header, token_path_);
  RefreshSize();
  max_size_ = std::max(max_size_, size_.load());
}

uint8_t* SharedSegment::MapMemory(const FileDescriptor& file) const {
  const int flags = file.is_open() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const address = mmap(nullptr, kHeaderSize + max_size_, PROT_READ | PROT_WRITE, flags, file.get(), 0);
  if (address == MAP_FAILED) ThrowSystemError("map the connection table");
  return static_cast<uint8_t*>(address);
}

// Either deletion is enough to keep the next process from attaching.
void SharedSegment::Invalidate(std::string_view reason) const {
  spdlog::error("cannot use {}: {}; the connection table continues in private memory", path_.string(), reason);
  const bool is_segment_deleted = unlink(path_.c_str()) == 0;
  std::error_code error;
  fs::remove(token_path_, error);
  if (!is_segment_deleted && fs::exists(token_path_)) throw std::system_error(error, "delete " + token_path_.string());
}

}  // namespace epochwall::vswitch
