#include "switch/daemon/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "common/clock.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kLockTimeout = 2s;

}  // namespace

bool WaitForFileLock(const FileDescriptor& file) {
  const Instant deadline = BootClock::now() + kLockTimeout;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (BootClock::now() >= deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

FileDescriptor LockStateDirectory(const std::filesystem::path& directory) {
  FileDescriptor lock = OpenFile(directory, O_RDONLY | O_DIRECTORY);
  if (!WaitForFileLock(lock)) ThrowSystemError("another switch is using state_dir " + directory.string());
  return lock;
}

}  // namespace epochwall::vswitch
