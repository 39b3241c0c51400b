// The policy cache's file. It is never synced: the relays can replace it.
#pragma once

#include <filesystem>

#include "common/files.h"
#include "switch/core/policy_cache.h"

namespace epochwall::vswitch {

class DiskCacheFile final : public CacheFile {
 public:
  // Removes the temporary files that an earlier version left if it was killed in Replace, so the caller must hold
  // state_dir's lock.
  explicit DiskCacheFile(std::filesystem::path path);

  std::string Read() override;
  bool WriteAt(size_t offset, std::string_view bytes) override;
  bool Replace(std::string_view contents) override;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace epochwall::vswitch
