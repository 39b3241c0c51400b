// A mutex between one foreground thread and any number of background threads. The foreground thread waits for at most
// one critical section of each; std::mutex would let a busy background thread starve it.
#pragma once

#include <atomic>
#include <mutex>

namespace epochwall::api {

class PriorityMutex {
 public:
  class Guard {
   public:
    // Only the foreground thread may nest guards.
    Guard(PriorityMutex& mutex, bool is_background) : mutex_(mutex), is_background_(is_background) {
      is_background ? mutex.LockInBackground() : mutex.LockInForeground();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { is_background_ ? mutex_.mutex_.unlock() : mutex_.UnlockInForeground(); }

   private:
    PriorityMutex& mutex_;
    bool is_background_;
  };

 private:
  // A background thread usually holds the mutex for a few microseconds, which is less than a wake-up takes.
  static constexpr int kSpinCount = 4'000;

  void LockInForeground() {
    if (foreground_depth_++ > 0) return;
    is_reserved_ = true;
    for (int count = 0; count < kSpinCount; ++count) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void UnlockInForeground() {
    if (--foreground_depth_ > 0) return;
    mutex_.unlock();
    is_reserved_ = false;
    is_reserved_.notify_all();
  }
  void LockInBackground() {
    is_reserved_.wait(true);
    mutex_.lock();
  }

  std::mutex mutex_;
  std::atomic<bool> is_reserved_ = false;
  int foreground_depth_ = 0;
};

}  // namespace epochwall::api
