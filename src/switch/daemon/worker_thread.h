#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace epochwall::vswitch {

// Runs jobs in order on a thread of its own, and destroys them there. The destructor finishes the queued jobs.
class WorkerThread {
 public:
  explicit WorkerThread(const char* name);
  ~WorkerThread();

  void Post(std::function<void()> job);
  // As Post, but a sleeping thread stays asleep until the next Post or Wake.
  void PostWithoutWaking(std::function<void()> job);
  void Wake() { condition_.notify_one(); }

 private:
  void RunJobs(const char* name);

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::function<void()>> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

// Calls `task` with each index below `count`, on the caller's thread and a few temporary ones.
void RunOnTemporaryThreads(size_t count, const std::function<void(size_t)>& task);

}  // namespace epochwall::vswitch
