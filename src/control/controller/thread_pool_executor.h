// Runs the sequencer's large requests on a thread pool.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <list>

#include "common/event_loop.h"
#include "control/sequencer/executor.h"

namespace epochwall::controller {

class ThreadPoolExecutor final : public sequencer::Executor {
 public:
  // Callbacks run on `loop`, each followed by `after_callback`. The loop must not run once this is stopped.
  ThreadPoolExecutor(EventLoop& loop, std::function<void()> after_callback);

  // Waits for the tasks that have started.
  void Stop();

  void Run(std::function<void()> task, Callback callback) override;
  size_t GetConcurrency() const override { return concurrency_; }
  Instant ReadTime() override { return BootClock::now(); }

 private:
  EventLoop& loop_;
  std::function<void()> after_callback_;
  size_t concurrency_;
  std::list<Callback> callbacks_;  // Kept here so that only the loop's thread destroys them.
  boost::asio::thread_pool pool_;
};

}  // namespace epochwall::controller
