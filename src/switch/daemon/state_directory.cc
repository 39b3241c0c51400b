#include "switch/daemon/state_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "common/clock.h"
#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kLockTimeout = 2s;

size_t RoundUpToPage(size_t byte_count) {
  const size_t page_size = getpagesize();
  return (byte_count + page_size - 1) / page_size * page_size;
}

}  // namespace

FileDescriptor LockStateDirectory(const std::filesystem::path& directory) {
  FileDescriptor lock = OpenFile(directory, O_RDONLY | O_DIRECTORY);
  const Instant deadline = BootClock::now() + kLockTimeout;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (BootClock::now() >= deadline) ThrowSystemError("another switch is using state_dir " + directory.string());
    std::this_thread::sleep_for(1ms);
  }
  return lock;
}

MappedStateFile::MappedStateFile(std::filesystem::path path, size_t max_size)
    : path_(std::move(path)),
      file_(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      max_size_(RoundUpToPage(max_size)) {
  struct stat status{};
  int error = file_.is_open() && fstat(file_.get(), &status) == 0 ? 0 : errno;
  const size_t size = RoundUpToPage(status.st_size);
  max_size_ = std::max(max_size_, size);
  // A copied file may have holes.
  if (error == 0 && size > 0) error = posix_fallocate(file_.get(), 0, static_cast<off_t>(size));
  const int flags = error == 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const address = mmap(nullptr, max_size_, PROT_READ | PROT_WRITE, flags, error == 0 ? file_.get() : -1, 0);
  if (address == MAP_FAILED) ThrowSystemError("map " + path_.string());
  base_ = static_cast<uint8_t*>(address);
  if (error == 0) {
    size_ = size;
  } else {
    ContinueInMemory(error);
  }
}

MappedStateFile::~MappedStateFile() { munmap(base_, max_size_); }

bool MappedStateFile::Grow(size_t byte_count) {
  const size_t size = RoundUpToPage(byte_count);
  if (size > max_size_) return false;
  if (size <= size_) return true;
  if (file_.is_open()) {
    const int error = posix_fallocate(file_.get(), static_cast<off_t>(size_), static_cast<off_t>(size - size_));
    if (error != 0) ContinueInMemory(error);
  }
  size_ = size;
  return true;
}

void MappedStateFile::ContinueInMemory(int error) {
  spdlog::error("cannot allocate {}: {}; the connection table continues in memory", path_.string(),
                std::generic_category().message(error));
  unlink(path_.c_str());
  file_ = FileDescriptor();
  if (mmap(base_ + size_, max_size_ - size_, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0) == MAP_FAILED) {
    ThrowSystemError("map memory for the connection table");
  }
}

std::string DiskCacheFile::Read() {
  try {
    return ReadFile(path_);
  } catch (const std::system_error&) {
    return {};
  }
}

bool DiskCacheFile::WriteAt(size_t offset, std::string_view bytes) {
  if (!file_.is_open()) file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  return pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

bool DiskCacheFile::Replace(std::string_view contents) {
  file_ = FileDescriptor();
  try {
    WriteFileAtomically(path_, contents, 0600, /*sync=*/false);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace epochwall::vswitch
