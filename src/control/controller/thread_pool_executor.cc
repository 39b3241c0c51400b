#include "control/controller/thread_pool_executor.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <thread>

#include "common/cpu_time.h"
#include "common/priority.h"

namespace epochwall::controller {

// A job never waits for a thread: there is one for each read and each write, and one more to free memory. The kernel
// shares the cores among them, so a job of 2 ms does not wait for one of 2 s.
ThreadPoolExecutor::ThreadPoolExecutor(EventLoop& loop, std::function<void()> after_callback)
    : loop_(loop),
      after_callback_(std::move(after_callback)),
      concurrency_(std::clamp(std::thread::hardware_concurrency() / 2, 4U, 8U)),
      pool_(2 * concurrency_ + 1) {}

void ThreadPoolExecutor::Stop() {
  pool_.stop();
  pool_.join();
}

void ThreadPoolExecutor::Run(std::function<void()> task, Callback callback) {
  task = [work = std::move(task)] {
    ResetThreadPriority();  // A tenant decides how long it takes.
    work();
  };
  if (!callback) return boost::asio::post(pool_, std::move(task));
  const auto position = callbacks_.insert(callbacks_.end(), std::move(callback));
  boost::asio::post(pool_, [this, position, task = std::move(task)]() mutable {
    const Duration start = GetThreadCpuTime();
    std::exchange(task, nullptr)();
    loop_.Post([this, position, cpu_time = GetThreadCpuTime() - start] {
      (*position)(BootClock::now(), cpu_time);
      callbacks_.erase(position);
      after_callback_();
    });
  });
}

}  // namespace epochwall::controller
