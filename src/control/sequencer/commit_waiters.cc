#include "control/sequencer/commit_waiters.h"

#include <utility>

namespace epochwall::sequencer {
namespace {

constexpr Duration kCommitTimeout = 5s;

}  // namespace

void CommitWaiters::Add(Instant now, Epoch epoch, uint64_t write_number, CommitCallback callback) {
  waiters_.push_back({epoch, write_number, now + kCommitTimeout, std::move(callback)});
}

void CommitWaiters::Release(Instant now, Epoch committed_epoch, uint64_t finished_write_number) {
  while (!waiters_.empty() && waiters_.front().epoch <= committed_epoch &&
         waiters_.front().write_number <= finished_write_number) {
    FinishOldest(now, CommitOutcome::kCommitted);
  }
}

void CommitWaiters::Abort(Instant now, Epoch attempted_epoch) {
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.callback(now, waiter.epoch > attempted_epoch ? CommitOutcome::kDiscarded : CommitOutcome::kUnknown);
  }
}

Instant CommitWaiters::Poll(Instant now) {
  while (!waiters_.empty() && now >= waiters_.front().deadline) FinishOldest(now, CommitOutcome::kUnknown);
  return waiters_.empty() ? Instant::max() : waiters_.front().deadline;
}

// The callback may add a waiter.
void CommitWaiters::FinishOldest(Instant now, CommitOutcome outcome) {
  const CommitCallback callback = std::move(waiters_.front().callback);
  waiters_.pop_front();
  callback(now, outcome);
}

}  // namespace epochwall::sequencer
