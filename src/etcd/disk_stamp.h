// Tells a member's own disk from an older copy of it. etcd cannot, and would vote as if nothing were missing.
//
// The stamp file in state_dir holds a counter, which advances every second and is also published in etcd, and the
// file's own inode number and creation time, which no file-level copy preserves. See journal/etcd-member-recovery.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace epochwall::etcd {

// Durable on return.
void WriteDiskStamp(const std::filesystem::path& state_directory, uint64_t counter);
// Returns the counter, or nothing if the stamp is missing, damaged or a copy.
std::optional<uint64_t> ReadDiskStamp(const std::filesystem::path& state_directory);
void RemoveDiskStamp(const std::filesystem::path& state_directory);
// The key in etcd under which a member publishes its counter, in decimal.
std::string GetDiskStampKey(const std::string& member_name);

}  // namespace epochwall::etcd
