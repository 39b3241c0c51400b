// The connection table's memory: a shared mapping of a file, so that it survives the process.
//
// The file is in shared memory, and its path in state_dir is a symbolic link. A file on a disk would stall forwarding:
// writeback write-protects every dirty page, and the next store to each page faults into the file system. state_dir
// still decides what a start finds. Without the link the table is empty, and any other file at that path is imported.
// See journal/state-file-location.md.
//
// Blocks are allocated before they are used, because a store to a page for which the file system has no room raises
// SIGBUS. If shared memory has no room the file moves to state_dir. If that has none either, the table continues in
// anonymous memory and the path is deleted, so that the next process does not attach to a part of the table.
#pragma once

#include <filesystem>
#include <optional>

#include "common/files.h"
#include "switch/conntrack/storage.h"
#include "switch/daemon/shared_memory_file.h"

namespace epochwall::vswitch {

class MappedStateFile final : public conntrack::Storage {
 public:
  enum class Location : uint8_t { kSharedMemory, kStateDirectory, kAnonymousMemory };

  // Without `shared_memory`, the file at `path` is mapped directly.
  MappedStateFile(std::filesystem::path path, size_t max_size, std::optional<SharedMemoryFile> shared_memory);
  MappedStateFile(const MappedStateFile&) = delete;
  ~MappedStateFile() override;

  std::span<uint8_t> GetBytes() override { return {base_, size_}; }
  bool Allocate(size_t offset, size_t size) override { return Grow(offset + size); }
  void Release(size_t, size_t) override {}
  bool Grow(size_t byte_count);
  // Leaves the contents in state_dir and frees the shared memory. Changes nothing if state_dir has no room.
  void PrepareForExit();

  Location location() const { return location_; }

 private:
  // The Try functions leave the reason for a failure in errno.
  bool TryUseSharedMemory();
  bool TryUseStateDirectory();
  bool TryCopyToStateDirectory(size_t allocated_size);
  void ContinueInAnonymousMemory();
  void MapFile(FileDescriptor file, Location location);
  void RemoveSharedMemory();

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  std::optional<SharedMemoryFile> shared_memory_;
  FileDescriptor file_;  // Holds the current contents, if there are any.
  Location location_ = Location::kAnonymousMemory;
  size_t size_;
  size_t max_size_;
  uint8_t* base_;
};

}  // namespace epochwall::vswitch
