// The newest updates of the policy cache, kept with the table.
//
// The cache's file is written later, on another thread, and may be unwritable. A switch that is killed in between and
// reaches no relay would lack the policy of ports whose connections its table has.
//
// A policy is determined by its position and its set of scopes. Each record has a digest of those two from before and
// after its update, so it is applied only to the policy that it changed, whatever the file or the log has lost.
#pragma once

#include <deque>
#include <string>

#include "absl/functional/function_ref.h"
#include "switch/conntrack/page_store.h"
#include "switch/core/cached_policy.h"

namespace epochwall::vswitch {

class UpdateLog {
 public:
  static constexpr size_t kMaxPageCount = 64;
  static constexpr size_t kMaxUpdateSize = kMaxPageCount * conntrack::PageStore::kPageSize / 2;

  // `policy` has just been loaded from its cache.
  UpdateLog(conntrack::PageStore& pages, const CachedPolicy& policy);

  // Calls `apply` with each update that continues the policy, until it returns false. Call it before Append.
  void ReplayUpdates(absl::FunctionRef<bool(proto::PolicyUpdate)> apply);
  // `queued` has just been applied to the policy. It is left out if it is larger than kMaxUpdateSize.
  void Append(const replication::QueuedUpdate& queued);

 private:
  struct Page;

  Page& GetPage(conntrack::PageNumber number) const;
  // Returns false if the storage is full.
  bool AddPage(bool is_continuation);
  void WriteRecord(std::string_view record);
  // Each is the bytes of a page that starts with a record, and of its continuations.
  std::vector<std::string> ReadPageRuns() const;

  conntrack::PageStore& pages_;
  const CachedPolicy& policy_;
  std::deque<conntrack::PageNumber> page_numbers_;  // Oldest first.
  size_t free_byte_count_ = 0;                      // Of the last page, if this process has added it.
  std::string digest_;                              // Of the policy after the cache's last update.
};

}  // namespace epochwall::vswitch
