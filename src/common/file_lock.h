#pragma once

#include <filesystem>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall {

// Long enough for a killed predecessor to exit.
inline constexpr Duration kLockTimeout = 2s;

// Takes an exclusive lock until `file` closes. Returns false after `timeout`.
bool WaitForFileLock(const FileDescriptor& file, Duration timeout = kLockTimeout);

// As WaitForFileLock, but throws.
FileDescriptor LockStateDirectory(const std::filesystem::path& directory);

}  // namespace epochwall
