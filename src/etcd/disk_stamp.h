// Tells a member's own disk from an older copy of it. etcd cannot, and would vote as if nothing were missing.
//
// The stamp file in state_dir holds a counter, which advances every second and is also published in etcd, and the
// file's own inode number and creation time, which no file-level copy preserves. The counter is never below etcd's
// revision, so it also orders the disks of different members by age. See journal/etcd-member-recovery.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "etcd/client.h"

namespace epochwall::etcd {

struct DiskStamp {
  uint64_t counter = 0;      // 0 if the file is missing or damaged.
  uint64_t member_id = 0;    // 0 if unknown.
  bool is_original = false;  // False for a copy.

  bool operator==(const DiskStamp&) const = default;
};

// Durable on return.
void WriteDiskStamp(const std::filesystem::path& state_directory, uint64_t counter, uint64_t member_id);
DiskStamp ReadDiskStamp(const std::filesystem::path& state_directory);
// Replaces an original stamp with a copy of it.
void InvalidateDiskStamp(const std::filesystem::path& state_directory);
void RemoveDiskStamp(const std::filesystem::path& state_directory);

// The key in etcd under which a member publishes its counter, in decimal.
std::string GetDiskStampKey(const std::string& member_name);
// Returns the counter of `member_name` that member `member_index` has (0 for none), or nothing if that does not answer.
std::optional<uint64_t> FetchPublishedCounter(Client& client, int member_index, const std::string& member_name,
                                              Duration timeout);

}  // namespace epochwall::etcd
