// The users that may run a switch. Any user can listen at an abstract socket address, so a device's holder checks its
// peers against these: root, the caller, the package's user `epochwall`, and the cluster directory's current owner.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "common/files.h"

namespace epochwall::attach {

class TrustedUsers {
 public:
  // `cluster_directory` may be empty.
  explicit TrustedUsers(const std::filesystem::path& cluster_directory);

  bool IncludesPeer(const FileDescriptor& socket);

 private:
  std::filesystem::path directory_;
  struct statx directory_status_{};  // Without a directory, its owner is root.
};

}  // namespace epochwall::attach
