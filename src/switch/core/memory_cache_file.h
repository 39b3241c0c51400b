// A CacheFile for tests.
#pragma once

#include "switch/core/policy_cache.h"

namespace epochwall::vswitch {

struct MemoryCacheFile final : CacheFile {
  std::string Read() override { return contents; }

  // A full disk writes half of `bytes`.
  bool WriteAt(size_t offset, std::string_view bytes) override {
    if (is_disk_full) bytes = bytes.substr(0, bytes.size() / 2);
    contents.resize(std::max(contents.size(), offset + bytes.size()));
    contents.replace(offset, bytes.size(), bytes);
    return !is_disk_full;
  }

  bool Replace(std::string_view new_contents) override {
    if (!is_disk_full) contents = new_contents;
    return !is_disk_full;
  }

  std::string contents;
  bool is_disk_full = false;
};

}  // namespace epochwall::vswitch
