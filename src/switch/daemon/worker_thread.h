#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/clock.h"

namespace epochwall::vswitch {

// Runs jobs in order on a thread of its own, and destroys them there. The destructor finishes the queued jobs.
class WorkerThread {
 public:
  // After each batch of jobs the thread pauses for `batch_interval`, during which Post costs no wake-up.
  WorkerThread(const char* name, Duration batch_interval);
  ~WorkerThread();

  void Post(std::function<void()> job);

 private:
  void RunJobs(const char* name);

  const Duration batch_interval_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::function<void()>> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace epochwall::vswitch
