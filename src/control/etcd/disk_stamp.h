// Tells a member's own disk from an older copy of it. etcd cannot, and would vote as if nothing were missing.
//
// The stamp file in state_dir holds a counter, which advances every second and is also published in etcd, and the
// file's own inode number and creation time, which no file-level copy preserves. The counter is never below etcd's
// revision, so it also orders the disks of different members by age. See journal/etcd-member-recovery.md.
#pragma once

#include <cstdint>
#include <filesystem>

#include "control/etcd/stamp_counters.h"

namespace epochwall::etcd {

// Of a disk that begins a new cluster.
inline constexpr uint64_t kInitialStampCounter = 1;

struct DiskStamp {
  uint64_t counter = 0;      // 0 if the file is missing or damaged.
  uint64_t member_id = 0;    // 0 if unknown.
  bool is_original = false;  // False for a copy, and for a disk that is known to be outdated.
  // etcd was started, and has not served since.
  bool is_start_pending = false;
  // Kept here too, because etcd cannot be read until it has had a quorum.
  StampCounters published;

  bool HasNeverServed() const { return counter == kInitialStampCounter && member_id == 0; }
  bool operator==(const DiskStamp&) const = default;
};

// Durable on return.
void WriteDiskStamp(const std::filesystem::path& state_directory, const DiskStamp& stamp);
DiskStamp ReadDiskStamp(const std::filesystem::path& state_directory);
void RemoveDiskStamp(const std::filesystem::path& state_directory);

}  // namespace epochwall::etcd
