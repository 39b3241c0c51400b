#include "switch/daemon/worker_thread.h"

#include <pthread.h>

#include <utility>

namespace epochwall::vswitch {

WorkerThread::WorkerThread(const char* name, Duration batch_interval)
    : batch_interval_(batch_interval), thread_([this, name] { RunJobs(name); }) {}

WorkerThread::~WorkerThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void WorkerThread::Post(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  condition_.notify_one();
}

void WorkerThread::RunJobs(const char* name) {
  pthread_setname_np(pthread_self(), name);
  // A SCHED_BATCH thread gets its fair share of the CPU, but does not preempt the forwarding thread when it wakes.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  while (true) {
    std::vector<std::function<void()>> batch;
    {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
      batch.swap(jobs_);
    }
    if (batch.empty()) return;
    for (std::function<void()>& job : batch) std::exchange(job, nullptr)();
    std::this_thread::sleep_for(batch_interval_);
  }
}

}  // namespace epochwall::vswitch
