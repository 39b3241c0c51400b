#include "switch/daemon/mapped_state_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

constexpr int kAnonymousMapping = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

size_t RoundUpToPage(size_t byte_count) {
  const size_t page_size = getpagesize();
  return (byte_count + page_size - 1) / page_size * page_size;
}

// 0 if `file` is not open.
size_t GetFileSize(const FileDescriptor& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

std::string DescribeErrno() { return std::generic_category().message(errno); }

// On tmpfs any signal interrupts the allocation.
bool AllocateRange(const FileDescriptor& file, size_t begin, size_t end) {
  if (begin == end) return true;
  int error = EINTR;
  while (error == EINTR)
    error = posix_fallocate(file.get(), static_cast<off_t>(begin), static_cast<off_t>(end - begin));
  errno = error;
  return error == 0;
}

// Replaces the contents of `destination`, whose file offset must be 0, and extends them to `allocated_size`.
bool CopyContents(const FileDescriptor& source, const FileDescriptor& destination, size_t allocated_size) {
  if (ftruncate(destination.get(), 0) != 0 || !AllocateRange(destination, 0, allocated_size)) return false;
  const auto size = static_cast<off_t>(GetFileSize(source));
  for (off_t offset = 0; offset < size;) {
    const ssize_t byte_count = sendfile(destination.get(), source.get(), &offset, size - offset);
    if (byte_count == 0 || (byte_count < 0 && errno != EINTR)) return false;
  }
  return true;
}

uint8_t* MapMemory(uint8_t* address, size_t size, int flags, int descriptor) {
  void* const result = mmap(address, size, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  if (result == MAP_FAILED) ThrowSystemError("map the connection table");
  return static_cast<uint8_t*>(result);
}

}  // namespace

MappedStateFile::MappedStateFile(std::filesystem::path path, size_t max_size,
                                 std::optional<SharedMemoryFile> shared_memory)
    : path_(std::move(path)),
      temporary_path_(path_.string() + ".new"),
      shared_memory_(std::move(shared_memory)),
      file_(open(path_.c_str(), O_RDWR | O_CLOEXEC)),
      size_(RoundUpToPage(GetFileSize(file_))),
      max_size_(std::max(RoundUpToPage(max_size), size_)),
      base_(MapMemory(nullptr, max_size_, kAnonymousMapping, -1)) {
  unlink(temporary_path_.c_str());
  if (shared_memory_ && TryUseSharedMemory()) return;
  if (shared_memory_) spdlog::warn("cannot allocate {}: {}", shared_memory_->path().string(), DescribeErrno());
  if (!TryUseStateDirectory()) {
    size_ = 0;
    ContinueInAnonymousMemory();
  }
  RemoveSharedMemory();
}

MappedStateFile::~MappedStateFile() { munmap(base_, max_size_); }

bool MappedStateFile::Grow(size_t byte_count) {
  const size_t size = RoundUpToPage(byte_count);
  if (size > max_size_) return false;
  if (size <= size_) return true;
  if (location_ != Location::kAnonymousMemory && !AllocateRange(file_, size_, size)) {
    if (shared_memory_) spdlog::warn("cannot extend {}: {}", shared_memory_->path().string(), DescribeErrno());
    if (!shared_memory_ || !TryCopyToStateDirectory(size)) ContinueInAnonymousMemory();
    RemoveSharedMemory();
  }
  size_ = size;
  return true;
}

// A state_dir that was emptied meanwhile stays empty.
void MappedStateFile::PrepareForExit() {
  if (shared_memory_ && (!shared_memory_->IsLinked() || TryCopyToStateDirectory(size_))) RemoveSharedMemory();
}

// The link appears only once the copy is complete. A linked file is allocated too, because it may have holes.
bool MappedStateFile::TryUseSharedMemory() {
  const FileDescriptor& destination = shared_memory_->descriptor();
  if (shared_memory_->IsLinked()) {
    if (!AllocateRange(destination, 0, size_)) return false;
  } else if (!CopyContents(file_, destination, size_) ||
             symlink(shared_memory_->path().c_str(), temporary_path_.c_str()) != 0 ||
             rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return false;
  }
  MapFile(FileDescriptor(fcntl(destination.get(), F_DUPFD_CLOEXEC, 0)), Location::kSharedMemory);
  return true;
}

// A link's target is never mapped: it may be the table of the switch from which state_dir was copied.
bool MappedStateFile::TryUseStateDirectory() {
  if (!file_.is_open() || std::filesystem::is_symlink(path_)) return TryCopyToStateDirectory(size_);
  if (!AllocateRange(file_, 0, size_)) return false;
  MapFile(std::move(file_), Location::kStateDirectory);
  return true;
}

bool MappedStateFile::TryCopyToStateDirectory(size_t allocated_size) {
  FileDescriptor copy(open(temporary_path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!copy.is_open()) return false;
  if (!CopyContents(file_, copy, allocated_size) || rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    unlink(temporary_path_.c_str());
    return false;
  }
  MapFile(std::move(copy), Location::kStateDirectory);
  return true;
}

void MappedStateFile::ContinueInAnonymousMemory() {
  spdlog::error("cannot allocate {}: {}; the connection table continues in memory", path_.string(), DescribeErrno());
  unlink(path_.c_str());
  MapMemory(base_ + size_, max_size_ - size_, kAnonymousMapping | MAP_FIXED, -1);
  file_ = FileDescriptor();
  location_ = Location::kAnonymousMemory;
}

void MappedStateFile::MapFile(FileDescriptor file, Location location) {
  MapMemory(base_, max_size_, MAP_SHARED | MAP_FIXED, file.get());
  file_ = std::move(file);
  location_ = location;
}

void MappedStateFile::RemoveSharedMemory() {
  if (shared_memory_) shared_memory_->Remove();
  shared_memory_.reset();
}

}  // namespace epochwall::vswitch
