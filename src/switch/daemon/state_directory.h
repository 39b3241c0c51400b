// The files in a switch's state_dir. None is ever synced: the peers and the relays can replace all of them.
#pragma once

#include <filesystem>

#include "common/files.h"
#include "conntrack/storage.h"
#include "switch/policy_cache.h"

namespace epochwall::vswitch {

// Holds an exclusive lock until the descriptor closes. Waits briefly for a killed predecessor to exit, then throws.
FileDescriptor LockStateDirectory(const std::filesystem::path& directory);

// The connection table's memory: a shared mapping of a file, so that it survives the process.
//
// Blocks are allocated before they are mapped in, because a store to a page that the disk has no room for raises
// SIGBUS. If allocation fails the table carries on in anonymous memory and the file is deleted, so that the next
// process restores from the backups instead of attaching to a part of the table.
class MappedStateFile final : public conntrack::Storage {
 public:
  MappedStateFile(std::filesystem::path path, size_t max_size);
  MappedStateFile(const MappedStateFile&) = delete;
  ~MappedStateFile() override;

  std::span<uint8_t> GetBytes() override { return {base_, size_}; }
  bool Grow(size_t byte_count) override;

  bool is_persistent() const { return file_.is_open(); }

 private:
  void ContinueInMemory(int error);

  std::filesystem::path path_;
  FileDescriptor file_;
  size_t max_size_;
  size_t size_ = 0;
  uint8_t* base_ = nullptr;
};

class DiskCacheFile final : public CacheFile {
 public:
  explicit DiskCacheFile(std::filesystem::path path) : path_(std::move(path)) {}

  std::string Read() override;
  bool WriteAt(size_t offset, std::string_view bytes) override;
  bool Replace(std::string_view contents) override;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace epochwall::vswitch
