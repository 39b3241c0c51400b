#include "switch/daemon/shared_segment.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "absl/strings/escaping.h"
#include "common/atomic_file.h"
#include "common/crypto.h"
#include "common/logging.h"
#include "common/segment_path.h"
#include "switch/daemon/file_lock.h"

namespace epochwall::vswitch {
namespace {

namespace fs = std::filesystem;

struct Header {
  std::array<char, 8> magic = {'E', 'W', 'S', 'E', 'G', 'M', 'T', '\n'};
  uint32_t version = 1;
  uint32_t is_orphan = 0;  // At the last scan.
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

bool WriteHeader(const FileDescriptor& file, const Header& header) {
  return pwrite(file.get(), &header, sizeof(header), 0) == sizeof(header);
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

// Returns false if a scan has started within `interval`. Otherwise `marker` stays locked.
bool StartScan(const FileDescriptor& marker, Duration interval) {
  struct stat status{};
  return flock(marker.get(), LOCK_EX | LOCK_NB) == 0 && fstat(marker.get(), &status) == 0 &&
         std::chrono::abs(WallClock::now() - WallClock::from_time_t(status.st_mtime)) >= interval &&
         futimens(marker.get(), nullptr) == 0;
}

void RemoveIfOrphaned(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;
  Header header = ReadHeader(file);
  const bool was_orphan = std::exchange(header.is_orphan, !ContainsToken(header.token_path.data(), header)) != 0;
  if (was_orphan && header.is_orphan != 0) {
    unlink(path.c_str());
  } else {
    WriteHeader(file, header);
  }
}

}  // namespace

SharedSegment::SharedSegment(fs::path path, const fs::path& token_path, size_t max_size, FileDescriptor shared_file)
    : path_(std::move(path)),
      token_path_(fs::canonical(token_path.parent_path()) / token_path.filename()),
      file_(std::move(shared_file)),
      max_size_(max_size) {
  try {
    if (!file_.is_open()) {
      LockFile();
      CheckToken();
    }
  } catch (const std::system_error& error) {
    Invalidate(error.what());
    file_ = FileDescriptor();
  }
  MapMemory();
}

SharedSegment::~SharedSegment() { munmap(mapping_, kHeaderSize + max_size_); }

void SharedSegment::RemoveOrphans(const fs::path& directory, Duration interval) try {
  CreatePrivateDirectory(directory);
  const FileDescriptor marker = OpenFile(directory / "scan-time", O_RDWR | O_CREAT);
  if (!StartScan(marker, interval)) return;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (path.extension() == kSegmentExtension) RemoveIfOrphaned(path);
  }
} catch (const std::system_error& error) {
  spdlog::debug("cannot scan for orphaned segments: {}", error.what());
}

bool SharedSegment::Allocate(size_t offset, size_t size) {
  if (offset + size > max_size_) return false;
  if (IsPersistent() && !CallFallocate(file_, 0, kHeaderSize + offset, size)) {
    Invalidate(std::generic_category().message(errno));
    has_abandoned_file_ = true;
  }
  // Other workers may be writing to the pages that the file has, so those stay where they are.
  if (has_abandoned_file_ && mmap(mapping_ + kHeaderSize + offset, size, PROT_READ | PROT_WRITE,
                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    return false;
  }
  // The rest is zero already. Its page faults then happen outside the caller's lock, which all workers share.
  if (offset < size_) std::ranges::fill(GetBytes().subspan(offset, std::min(size, size_ - offset)), 0);
  size_ = std::max(size_, offset + size);
  return true;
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

void SharedSegment::LockFile() {
  CreatePrivateDirectory(path_.parent_path());
  // A scan may remove the file between open and flock.
  for (struct stat status{}; status.st_nlink == 0;) {
    file_ = OpenFile(path_, O_RDWR | O_CREAT);
    if (!WaitForFileLock(file_)) throw std::runtime_error("another switch of this host is using " + path_.string());
    if (fstat(file_.get(), &status) != 0) ThrowSystemError("read the status");
  }
}

// The contents are destroyed before a new token is written, so a kill at any point leaves them current or absent.
void SharedSegment::CheckToken() {
  Header header = ReadHeader(file_);
  const fs::path previous_path = header.token_path.data();
  std::error_code ignored;
  const bool is_copy = !fs::equivalent(previous_path, token_path_, ignored) && ContainsToken(previous_path, header);
  if (previous_path.empty() || is_copy || !ContainsToken(token_path_, header)) {
    if (ftruncate(file_.get(), 0) != 0) ThrowSystemError("truncate");
    std::ranges::copy(absl::BytesToHexString(GenerateRandomBytes(header.token.size() / 2)), header.token.begin());
    fs::remove(token_path_);
    WriteFileAtomically(token_path_, {header.token.begin(), header.token.end()}, 0600, /*sync=*/false);
  }
  header = {.token = header.token};
  token_path_.native().copy(header.token_path.data(), header.token_path.size() - 1);
  if (!CallFallocate(file_, 0, 0, kHeaderSize) || !WriteHeader(file_, header)) ThrowSystemError("write the header");
  RefreshSize();
  max_size_ = std::max(max_size_, size_);
}

// Replaces any earlier mapping.
void SharedSegment::MapMemory() {
  const int flags = IsPersistent() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const address = mmap(nullptr, kHeaderSize + max_size_, PROT_READ | PROT_WRITE, flags, file_.get(), 0);
  if (address == MAP_FAILED) ThrowSystemError("map the connection table");
  mapping_ = static_cast<uint8_t*>(address);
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
