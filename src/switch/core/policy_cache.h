// The policy on disk, so that a switch that restarts while cut off from the relays still forwards.
//
// The file is a sequence of records: a 32-bit length, a CRC-32 that continues the previous record's, and a payload.
// The first payload names the format, the cluster and the host; each later one is a serialized PolicyUpdate. Because
// the checksums are chained, every valid prefix is the whole policy at some epoch, so a torn or corrupt tail costs
// only freshness. Nothing is synced: an old cache is safe, because leases decide which epochs may be acted on.
//
// Compaction replays the file itself instead of exporting the live policy, so it can run on any thread and never
// delays an edit. It replays one scope at a time, and copies those that have not changed since the last compaction.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "proto/control.pb.h"

namespace epochwall::vswitch {

// Serializes the fields of `update` that are cached, except for its `deltas`.
void AppendCachedFields(const proto::PolicyUpdate& update, std::string& output);

// A failed write returns false, and may have written a part.
class CacheFile {
 public:
  virtual ~CacheFile() = default;

  // Empty if the file is missing or unreadable.
  virtual std::string Read() = 0;
  // The bytes from `offset` of the file that Read last read, or nothing if that file has been replaced.
  virtual std::optional<std::string> ReadFrom(size_t /*offset*/) { return std::nullopt; }
  virtual bool WriteAt(size_t offset, std::string_view bytes) = 0;
  // Atomic: on failure the old contents stay.
  virtual bool Replace(std::string_view contents) = 0;
};

// Not thread-safe.
class PolicyCache {
 public:
  PolicyCache(CacheFile& file, std::string_view cluster_id, std::string_view host_id);

  // Returns one update that leads from the empty policy to the cached one, or nothing if the file is missing, foreign
  // or corrupt. Call it once, before Append.
  std::optional<proto::PolicyUpdate> Load();
  // Follows Load. Returns what another process has appended since, as one update, which has no position if it is empty.
  // Returns nothing if the file must be loaded again, by a new PolicyCache.
  std::optional<proto::PolicyUpdate> LoadAppended();
  // Covers every record.
  uint32_t checksum() const { return checksum_; }
  // Starts again from the empty policy, for a caller that could not apply what Load returned.
  void Clear();
  // Returns false if the file is now behind; a later call catches up.
  bool Append(const proto::PolicyUpdate& update);
  // Repeats the failed writes. Returns false if the file is still behind.
  bool Flush();
  // Sets is_lost unless the file still has all that was written to it.
  void VerifyFile();
  // The file was unreadable or has changed while in use, so nothing is written until it has been rebuilt.
  bool is_lost() const { return is_lost_; }
  // Between these two, the caller appends a snapshot of every scope. Flush then replaces the file.
  void StartRebuild();
  void FinishRebuild();

 private:
  struct Contents {
    std::vector<std::string_view> updates;  // Encoded.
    size_t valid_size = 0;
    size_t base_size = 0;  // Up to the end of the first update.
    uint32_t checksum = 0;
  };

  static Contents Parse(std::string_view bytes, std::string_view header);
  void AddRecord(absl::FunctionRef<void(std::string& output)> append_payload);
  bool Compact();

  CacheFile& file_;
  std::string header_;
  std::string previous_header_;
  bool has_previous_header_ = false;  // The next Flush replaces the file.
  size_t written_size_ = 0;           // The cache is this prefix of the file followed by `unwritten_`.
  std::string unwritten_;
  size_t base_size_ = 0;
  uint32_t checksum_ = 0;
  bool is_lost_ = false;
  bool is_rebuilding_ = false;
};

}  // namespace epochwall::vswitch
