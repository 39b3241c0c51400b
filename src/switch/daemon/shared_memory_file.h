// A file in /dev/shm that holds the contents of a path in state_dir, which is then a symbolic link to it.
//
// The name is a hash of that path and of the switch's identity, so a wiped switch reuses its file and a copied link
// never leads two switches to one file. A file outlives a killed switch, so deleting state_dir would leak it. Each file
// therefore has a back link to its path, by which any later switch of the same user recognizes and removes orphans.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall::vswitch {

// This user's directory in /dev/shm.
std::filesystem::path GetSharedMemoryDirectory();
// True on tmpfs and ramfs, whose pages the kernel never writes back.
bool IsInMemory(const std::filesystem::path& path);

class SharedMemoryFile {
 public:
  // Opens or creates the file for `link_path`, and locks it. Logs the reason and returns nothing on failure.
  static std::optional<SharedMemoryFile> Open(const std::filesystem::path& directory,
                                              const std::filesystem::path& link_path, std::string_view identity);
  // Does nothing within `interval` of the previous scan by any process. An orphan is removed by the second scan that
  // finds it, so a state_dir that is moved away briefly, or is in another mount namespace, keeps its contents.
  static void RemoveOrphans(const std::filesystem::path& directory, Duration interval);

  // Whether `link_path` leads to this file.
  bool IsLinked() const;
  void Remove() const;

  const std::filesystem::path& path() const { return path_; }
  const FileDescriptor& descriptor() const { return descriptor_; }

 private:
  SharedMemoryFile(std::filesystem::path path, std::filesystem::path link_path);

  std::filesystem::path path_;
  std::filesystem::path link_path_;
  FileDescriptor descriptor_;
};

}  // namespace epochwall::vswitch
