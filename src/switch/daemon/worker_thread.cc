#include "switch/daemon/worker_thread.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <utility>

namespace epochwall::vswitch {

WorkerThread::WorkerThread(const char* name) : thread_([this, name] { RunJobs(name); }) {}

WorkerThread::~WorkerThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  Wake();
  thread_.join();
}

void WorkerThread::Post(std::function<void()> job) {
  PostWithoutWaking(std::move(job));
  Wake();
}

void WorkerThread::PostWithoutWaking(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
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
  }
}

void RunOnTemporaryThreads(size_t count, const std::function<void(size_t)>& task) {
  constexpr size_t kMaxThreadCount = 8;  // Page faults limit the gain from more.
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) task(index);
  };
  std::vector<std::jthread> threads;
  const size_t thread_count = std::min({count, kMaxThreadCount, size_t{std::thread::hardware_concurrency()}});
  while (threads.size() + 1 < thread_count) threads.emplace_back(run_tasks);
  run_tasks();
}

}  // namespace epochwall::vswitch
