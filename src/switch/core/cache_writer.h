// Keeps a switch's policy cache current, on the storage queue. It repeats failed writes, and rebuilds a lost file from
// the policy in memory, a slice at a time. Its methods are called on the core's thread.
#pragma once

#include <atomic>

#include "switch/core/cached_policy.h"

namespace epochwall::vswitch {

class CacheWriter {
 public:
  // From now on, `policy`.cache is used only on the storage queue.
  explicit CacheWriter(CachedPolicy& policy) : policy_(policy) {}

  // `queued` has just been applied.
  void Append(replication::QueuedUpdate queued);
  // Reads the file, and repairs it if necessary. HasQueuedWrites is true until then.
  void VerifyFile();
  // Once a second, measures the lag, and starts a repair if the file is behind.
  void Poll(Instant now);

  bool HasQueuedWrites() const { return is_repairing_ || completed_write_count_ != write_count_; }
  // A lower bound on how long the oldest queued write has waited.
  Duration lag() const { return lag_; }
  // The queue has lagged for so long that it takes no more updates. The file is rebuilt once it moves again.
  bool is_skipping_updates() const { return is_skipping_updates_; }
  // The last write has failed or was skipped.
  bool is_behind() const { return is_behind_ || is_skipping_updates_; }

 private:
  // `write` returns whether the file is current.
  void QueueWrite(std::function<bool()> write, std::function<void(Instant)> finish = {});
  void StartRebuild();
  void AppendNextSlice();

  CachedPolicy& policy_;
  std::atomic<bool> is_behind_ = false;
  std::atomic<bool> is_lost_ = false;
  uint64_t write_count_ = 0;
  std::atomic<uint64_t> completed_write_count_ = 0;
  bool is_repairing_ = false;
  bool is_skipping_updates_ = false;
  Instant next_check_time_ = Instant::min();
  uint64_t timed_write_count_ = 0;  // `lag_` grows until this many writes have completed.
  Duration lag_{};
  std::vector<ScopeId> unexported_scopes_;
  policy::ExportCursor cursor_;  // In the last of `unexported_scopes_`.
};

}  // namespace epochwall::vswitch
