// The policy cache's file. It is never synced: the relays can replace it.
#pragma once

#include <filesystem>

#include "common/files.h"
#include "switch/core/policy_cache.h"

namespace epochwall::vswitch {

class DiskCacheFile final : public CacheFile {
 public:
  explicit DiskCacheFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Those that an earlier version left if it was killed in Replace. The caller must hold state_dir's lock.
  void RemoveTemporaryFiles() const;

  std::string Read() override;
  std::optional<std::string> ReadFrom(size_t offset) override;
  bool WriteAt(size_t offset, std::string_view bytes) override;
  bool Replace(std::string_view contents) override;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  FileDescriptor read_file_;
};

}  // namespace epochwall::vswitch
