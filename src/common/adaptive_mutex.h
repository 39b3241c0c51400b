#pragma once

#include <immintrin.h>

#include <atomic>
#include <mutex>

namespace epochwall {

// For critical sections that are shorter than a sleep and a wake-up: a waiter spins first, and sleeps only if the owner
// seems to be descheduled.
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
    mutex_.lock();
    is_locked_.store(true, std::memory_order_relaxed);
  }
  bool try_lock() {
    if (is_locked_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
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
  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // Lets waiters spin without writing the cache line.
};

}  // namespace epochwall
