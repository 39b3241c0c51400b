// The responses that wait for a commit, in the order of their epochs and write numbers.
#pragma once

#include <deque>
#include <functional>

#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::sequencer {

enum class CommitOutcome {
  kCommitted,
  kDiscarded,  // The awaited epoch was undone before any attempt to write it.
  kUnknown,
};

using CommitCallback = std::function<void(Instant now, CommitOutcome outcome)>;

class CommitWaiters {
 public:
  // `callback` waits until `epoch` has committed and the write with `write_number` has found the head unchanged.
  void Add(Instant now, Epoch epoch, uint64_t write_number, CommitCallback callback);
  void Release(Instant now, Epoch committed_epoch, uint64_t finished_write_number);
  // Ends every wait. The epochs up to `attempted_epoch` may be in the store.
  void Abort(Instant now, Epoch attempted_epoch);
  // Ends the waits that have timed out, and returns when to call again.
  Instant Poll(Instant now);

  bool empty() const { return waiters_.empty(); }
  bool NeedsWriteAfter(uint64_t write_number) const {
    return !waiters_.empty() && waiters_.back().write_number > write_number;
  }

 private:
  struct Waiter {
    Epoch epoch = 0;
    uint64_t write_number = 0;
    Instant deadline;
    CommitCallback callback;
  };

  void FinishOldest(Instant now, CommitOutcome outcome);

  std::deque<Waiter> waiters_;
};

}  // namespace epochwall::sequencer
