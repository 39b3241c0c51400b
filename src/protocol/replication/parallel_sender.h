// Writes a batch of messages to their links from several threads, and returns when all are written.
//
// Encrypting a small message and passing it through the kernel takes ten times as long as building it, so this is what
// bounds a wide edit's latency. The event loop's thread takes part and handles nothing else meanwhile, and each link
// goes to one thread, so the links need no locks.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/message_link.h"

namespace epochwall::replication {

class ParallelSender {
 public:
  struct Task {
    MessageLink* link = nullptr;
    std::vector<std::string> messages;
  };

  // `thread_count` includes the caller's.
  explicit ParallelSender(size_t thread_count);
  ~ParallelSender();

  // No link may appear twice.
  void Send(std::vector<Task> tasks);

 private:
  void RunWorker();
  void RunTasks(std::unique_lock<std::mutex>& lock);

  std::vector<Task> tasks_;
  std::mutex mutex_;
  std::condition_variable has_tasks_;
  std::condition_variable is_finished_;
  size_t claimed_count_ = 0;
  size_t finished_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace epochwall::replication
