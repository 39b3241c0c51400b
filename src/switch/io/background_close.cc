#include "switch/io/background_close.h"

#include <pthread.h>

#include <deque>
#include <mutex>
#include <thread>

#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

// Concurrent closes share their grace periods.
constexpr int kMaxThreadCount = 16;

struct CloseQueue {
  std::mutex mutex;
  std::deque<std::vector<FileDescriptor>> batches;
  int thread_count = 0;
};

void DrainQueue(CloseQueue& queue) {
  pthread_setname_np(pthread_self(), "device-closer");
  std::unique_lock lock(queue.mutex);
  while (!queue.batches.empty()) {
    std::vector<FileDescriptor> batch = std::move(queue.batches.front());
    queue.batches.pop_front();
    lock.unlock();
    batch.clear();
    lock.lock();
  }
  --queue.thread_count;
}

}  // namespace

void CloseInBackground(std::vector<FileDescriptor> descriptors) {
  static auto* const queue = new CloseQueue;  // Its threads may outlast `main`.
  if (descriptors.empty()) return;
  const std::lock_guard lock(queue->mutex);
  if (queue->thread_count < kMaxThreadCount) {
    try {
      std::thread(DrainQueue, std::ref(*queue)).detach();
      ++queue->thread_count;
    } catch (const std::system_error& error) {
      spdlog::error("cannot start a thread to close a device: {}", error.what());
    }
  }
  if (queue->thread_count > 0) queue->batches.push_back(std::move(descriptors));
}

}  // namespace epochwall::vswitch
