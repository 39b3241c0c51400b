#include "protocol/replication/parallel_sender.h"

#include <algorithm>
#include <span>

namespace epochwall::replication {
namespace {

// Waking a thread costs about as much as one task.
constexpr size_t kTasksPerWakeup = 16;
constexpr size_t kTasksPerClaim = 4;

}  // namespace

ParallelSender::ParallelSender(size_t thread_count) {
  while (workers_.size() + 1 < thread_count) workers_.emplace_back([this] { RunWorker(); });
}

ParallelSender::~ParallelSender() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_tasks_.notify_all();
}

void ParallelSender::Send(std::vector<Task> tasks) {
  const size_t wakeup_count = std::min(workers_.size(), tasks.size() / kTasksPerWakeup);
  std::unique_lock lock(mutex_);
  tasks_ = std::move(tasks);
  claimed_count_ = finished_count_ = 0;
  for (size_t index = 0; index < wakeup_count; ++index) has_tasks_.notify_one();
  RunTasks(lock);
  is_finished_.wait(lock, [&] { return finished_count_ == tasks_.size(); });
}

void ParallelSender::RunWorker() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    has_tasks_.wait(lock, [&] { return is_stopping_ || claimed_count_ < tasks_.size(); });
    RunTasks(lock);
    if (finished_count_ == tasks_.size()) is_finished_.notify_one();
  }
}

void ParallelSender::RunTasks(std::unique_lock<std::mutex>& lock) {
  while (claimed_count_ < tasks_.size()) {
    const std::span claimed =
        std::span(tasks_).subspan(claimed_count_, std::min(kTasksPerClaim, tasks_.size() - claimed_count_));
    claimed_count_ += claimed.size();
    lock.unlock();
    for (const Task& task : claimed) {
      for (const std::string& message : task.messages) task.link->Send(message);
    }
    lock.lock();
    finished_count_ += claimed.size();
  }
}

}  // namespace epochwall::replication
