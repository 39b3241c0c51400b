// The newest updates of the policy cache, kept with the table.
//
// The cache's file is written later, on another thread, and may be unwritable. A switch that is killed in between and
// reaches no relay would lack the policy of ports whose connections its table has. So the log grows while the
// cache lacks its records, and a large record is written in slices before its update is applied.
//
// A policy is determined by its position, its set of scopes, and which of those are partial. Each record has a digest
// of these from before and after its update, so it is applied only to the policy that it changed, whatever the file or
// the log has lost.
#pragma once

#include <deque>
#include <string>

#include "absl/functional/function_ref.h"
#include "switch/conntrack/page_store.h"
#include "switch/core/cached_policy.h"

namespace epochwall::vswitch {

class UpdateLog {
 public:
  // The log has more than kBasePageCount pages only until the cache has had their updates for kRetentionTime.
  static constexpr size_t kBasePageCount = 64;
  static constexpr size_t kMaxPageCount = 8192;
  static constexpr Duration kRetentionTime = 10s;
  // Worker 0's packets wait while a slice is written or freed.
  static constexpr size_t kSliceBytes = size_t{256} << 10;

  // The start of a record.
  struct EncodedUpdate {
    // May run on any thread.
    explicit EncodedUpdate(const replication::QueuedUpdate& queued);

    std::string bytes;
    uint32_t checksum = 0;
    size_t written_byte_count = 0;
    bool is_omitted = false;  // The log has no room for it.
  };

  static bool FitsOneSlice(const replication::QueuedUpdate& queued);

  // `policy` has just been loaded from its cache.
  UpdateLog(conntrack::PageStore& pages, const conntrack::Storage& storage, const CachedPolicy& policy);

  // Calls `apply` with each update that continues the policy, until it returns false. Call it before any write.
  void ReplayUpdates(absl::FunctionRef<bool(proto::PolicyUpdate)> apply);
  // Returns true after the last slice. No other update may be written until FinishRecord.
  bool WriteSlice(EncodedUpdate& update);
  // `update` has just been applied to the policy.
  void FinishRecord(const EncodedUpdate& update);
  // Writes all slices of an update that has just been applied, and finishes its record.
  void Append(const replication::QueuedUpdate& queued);
  // Frees at most a slice. `is_cache_current`: the cache's file has every applied update.
  // If the storage has no spare room, the table has priority, and uncached pages are freed too.
  void FreeCachedPages(Instant now, bool is_cache_current);

 private:
  struct Page;

  Page& GetPage(conntrack::PageNumber number) const;
  // These two return false if the storage is full.
  bool AddPage(bool is_continuation);
  bool WriteBytes(std::string_view bytes);
  // Returns false if a record of `byte_count` bytes must be omitted.
  bool StartRecord(size_t byte_count);
  bool IsOldestPageExpired() const;
  void FreeOldestPage();
  // Each is the bytes of a page that starts with a record, and of its continuations.
  std::vector<std::string> ReadPageRuns() const;

  conntrack::PageStore& pages_;
  const conntrack::Storage& storage_;  // Of `pages_`.
  const CachedPolicy& policy_;
  std::deque<conntrack::PageNumber> page_numbers_;  // Oldest first.
  size_t free_byte_count_ = 0;                      // Of the last page, if this process has added it.
  size_t reusable_page_count_ = 0;                  // The oldest pages, which the current record has yet to replace.
  std::string digest_;                              // Of the policy after the cache's last update.
  // Sequence numbers. Pages below the first have only finished records, below the second only cached ones.
  uint64_t finished_sequence_number_ = 0;
  uint64_t cached_sequence_number_ = 0;
  uint64_t expiring_sequence_number_ = 0;  // Pages below it expire at `next_expiry_time_`.
  uint64_t expired_sequence_number_ = 0;
  Instant next_expiry_time_ = Instant::min();
  Instant next_room_check_time_ = Instant::min();
};

}  // namespace epochwall::vswitch
