#include "common/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

namespace epochwall {

bool WaitForFileLock(const FileDescriptor& file, Duration timeout) {
  const Instant deadline = BootClock::now() + timeout;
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

}  // namespace epochwall
