// A readers-writer lock whose readers share no cache line. Worker 0's thread is the only writer, so it reads unlocked.
#pragma once

#include <vector>

#include "common/adaptive_mutex.h"

namespace epochwall::datapath {

class WorkerLock {
 public:
  using SharedLock = std::unique_lock<AdaptiveMutex>;

  explicit WorkerLock(size_t worker_count) : reader_mutexes_(worker_count) {}

  [[nodiscard]] SharedLock LockShared(size_t worker_index) {
    if (worker_index == 0) return {};
    // A busy worker would otherwise take its mutex again before the writer does.
    if (writer_mutex_.SeemsLocked()) const std::lock_guard wait(writer_mutex_);
    return std::unique_lock(reader_mutexes_[worker_index - 1]);
  }
  // For threads that are not workers. They share one mutex.
  [[nodiscard]] std::unique_lock<AdaptiveMutex> LockFromOtherThread() { return LockShared(reader_mutexes_.size()); }
  // For worker 0.
  bool IsExclusive() const { return depth_ > 0; }
  // These two nest.
  void LockExclusive() {
    if (depth_++ > 0) return;
    writer_mutex_.lock();
    for (AdaptiveMutex& mutex : reader_mutexes_) mutex.lock();
  }
  void UnlockExclusive() {
    if (--depth_ > 0) return;
    for (AdaptiveMutex& mutex : reader_mutexes_) mutex.unlock();
    writer_mutex_.unlock();
  }

 private:
  AdaptiveMutex writer_mutex_;
  std::vector<AdaptiveMutex> reader_mutexes_;
  int depth_ = 0;
};

}  // namespace epochwall::datapath
