#pragma once

#include <filesystem>

#include "common/files.h"

namespace epochwall::vswitch {

// Takes an exclusive lock until `file` closes. Waits briefly for a killed predecessor to exit, then returns false.
bool WaitForFileLock(const FileDescriptor& file);

// As WaitForFileLock, but throws.
FileDescriptor LockStateDirectory(const std::filesystem::path& directory);

}  // namespace epochwall::vswitch
