#pragma once

#include <immintrin.h>

#include <atomic>
#include <mutex>

#include "common/clock.h"

namespace epochwall {

// For critical sections that are shorter than a sleep and a wake-up: a waiter spins first, and sleeps only if the owner
// seems to be descheduled. Spinning waiters overtake the sleeping ones only for a limited time.
class alignas(64) AdaptiveMutex {
 public:
  // About 0.1 ms.
  static constexpr int kMaxSpinCount = 4000;

  // NOLINTBEGIN(readability-identifier-naming): the standard's Lockable requirements.
  void lock() {
    for (int spin_count = 0; spin_count < kMaxSpinCount; ++spin_count) {
      if (try_lock()) return;
      _mm_pause();
    }
    if (sleeper_count_++ == 0) starvation_time_ = BootClock::now() + kMaxOvertakingTime;
    mutex_.lock();
    is_locked_.store(true, std::memory_order_relaxed);
    starvation_time_ = BootClock::now() + kMaxOvertakingTime;
    --sleeper_count_;
  }
  bool try_lock() {
    if (SeemsLocked() || HasStarvingSleeper() || !mutex_.try_lock()) return false;
    is_locked_.store(true, std::memory_order_relaxed);
    return true;
  }
  void unlock() {
    is_locked_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }
  // NOLINTEND(readability-identifier-naming)

  // May be outdated.
  bool SeemsLocked() const { return is_locked_.load(std::memory_order_relaxed); }

 private:
  static constexpr Duration kMaxOvertakingTime = 300us;

  bool HasStarvingSleeper() const { return sleeper_count_ > 0 && BootClock::now() >= starvation_time_.load(); }

  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // Lets waiters spin without writing the cache line.
  std::atomic<int> sleeper_count_ = 0;
  std::atomic<Instant> starvation_time_{};
};

}  // namespace epochwall
