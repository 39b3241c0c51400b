// A lock whose waiters give up on an owner that makes no progress, such as a descheduled thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <stdexcept>

#include "common/clock.h"

namespace epochwall::datapath {

// For work that needs a stalled shard.
inline constexpr Duration kStallRetryInterval = 1ms;

// Thrown by a query that needs a stalled shard. The query can be repeated.
class ShardStalled : public std::runtime_error {
 public:
  ShardStalled() : std::runtime_error("one of its workers is stalled") {}
};

class alignas(64) ShardLock {
 public:
  // Must precede any use by a second thread.
  void SetStallTimeout(Duration timeout) { stall_timeout_ = timeout; }

  bool TryLock() { return !IsBlocked() && !IsReserved() && TryLockIgnoringReservation(); }
  // Returns false if the owner is stalled. Only the first waiter spends the timeout to detect that.
  bool LockUnlessStalled() { return TryLock() || WaitForOwner(); }
  void Unlock() { AdvanceSequence(1); }

  // For the owner. Waiters start their timeout again.
  void ReportProgress() { AdvanceSequence(2); }
  // For the owner. While it is set, waiters have no timeout.
  void SetExclusive(bool is_exclusive) { is_exclusive_.store(is_exclusive, std::memory_order_relaxed); }
  bool IsStalled() const { return IsBlocked() || sequence_.load() == stalled_sequence_.load(); }
  bool IsLocked() const { return sequence_.load() % 2 != 0; }

  // A blocked lock stays stalled after its owner has unlocked it, and is for the thread that calls the next function.
  // One that has just seen it unblocked may still take it once.
  void SetBlocked(bool is_blocked) { is_blocked_ = is_blocked; }
  bool IsBlocked() const { return is_blocked_.load(); }
  bool TryLockIgnoringReservation() {
    uint64_t sequence = sequence_.load(std::memory_order_relaxed);
    return sequence % 2 == 0 && sequence_.compare_exchange_strong(sequence, sequence + 1);
  }

 private:
  void AdvanceSequence(uint64_t step) {
    sequence_.store(sequence_.load(std::memory_order_relaxed) + step, std::memory_order_release);
  }
  bool IsReserved() const {
    const Instant expiry = reservation_expiry_.load(std::memory_order_relaxed);
    return expiry != Instant::min() && BootClock::now() < expiry;
  }
  bool WaitForOwner();

  std::atomic<uint64_t> sequence_ = 2;  // Odd while locked.
  std::atomic<uint64_t> stalled_sequence_ = 1;
  // Until then the lock is for threads that have waited long. It expires, because such a thread may be paused too.
  std::atomic<Instant> reservation_expiry_ = Instant::min();
  std::atomic<bool> is_exclusive_ = false;
  std::atomic<bool> is_blocked_ = false;
  Duration stall_timeout_{};
};

}  // namespace epochwall::datapath
