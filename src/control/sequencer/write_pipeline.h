// The active controller's outstanding writes. Each expects the head that the one before it writes, so an edit does not
// wait for the previous commit, and the store can still apply them only in order.
//
// A write that overtakes its predecessor fails its comparison, as does one that a conflicting write preceded. Results
// can also arrive out of order. So a result counts in just two ways: a returned head that belongs to an outstanding
// write proves that write and all before it; and any other head is a rejection if every predecessor had been proved
// before the attempt began. Otherwise the write is repeated, unchanged. A write that is too large for the store is
// never repeated: it is rejected once its predecessors are proved.
#pragma once

#include <algorithm>
#include <deque>

#include "control/sequencer/store_format.h"

namespace epochwall::sequencer {

struct PendingWrite {
  StoreWrite request;
  Head head;
  std::vector<replication::SealedRecord> records;
  replication::PartBatch batch;
  uint64_t number = 0;
  Instant start_time;
  std::vector<uint64_t> lease_write_ids;
  bool is_takeover = false;  // Rejected, not repeated, if its outcome is unknown.
};

class WritePipeline {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void HandleAppliedWrite(Instant now, PendingWrite write, bool is_out_of_space) = 0;
    // The pipeline has dropped its other writes. Those up to `attempted_epoch` may have been applied earlier.
    virtual void HandleRejectedWrite(Instant now, PendingWrite write, Epoch attempted_epoch,
                                     StoreWriteResult result) = 0;
  };

  WritePipeline(LogStore& store, Owner& owner, size_t max_depth)
      : store_(store), owner_(owner), max_depth_(max_depth) {}

  // Instant::max() while the next write must wait for a result.
  Instant GetNextStartTime() const;
  void StartWrite(PendingWrite write);
  // Repeats the writes that are due, and returns when to call again.
  Instant Poll(Instant now);

  bool HasParts() const {
    return std::ranges::any_of(entries_, [](const Entry& entry) { return !entry.write.batch.parts.empty(); });
  }
  bool empty() const { return entries_.empty(); }
  const PendingWrite& oldest() const { return entries_.front().write; }
  const PendingWrite& newest() const { return entries_.back().write; }
  // Of the oldest write's last result.
  bool has_lock_conflict() const { return has_lock_conflict_; }
  uint64_t repeated_write_count() const { return repeated_write_count_; }

 private:
  struct Entry {
    bool HasFailed() const { return repeat_time.has_value() || is_too_large; }

    PendingWrite write;
    std::optional<Instant> repeat_time;  // Set while an attempt is due.
    bool is_too_large = false;
  };

  void SendAttempt(Instant now, Entry& entry);
  void HandleResult(Instant now, uint64_t write_number, bool was_oldest, StoreWriteResult result);
  void RejectOldestWrite(Instant now, StoreWriteResult result);
  void FinishProvedWrites(Instant now, const StoreWriteResult& result);

  LogStore& store_;
  Owner& owner_;
  size_t max_depth_;
  std::deque<Entry> entries_;
  Instant gap_end_;
  Duration average_latency_{};
  uint64_t repeated_write_count_ = 0;
  bool has_lock_conflict_ = false;
};

}  // namespace epochwall::sequencer
