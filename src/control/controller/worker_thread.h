// A replication::Worker on a thread of its own.
#pragma once

#include <deque>
#include <future>
#include <optional>

#include "common/loop_thread.h"
#include "protocol/replication/worker.h"

namespace epochwall::controller {

class WorkerThread final : public replication::Worker {
 public:
  void Post(std::function<void()> task) override {
    if (results_.size() == kMaxPendingTaskCount) WaitForOldest();
    auto packaged = std::make_shared<std::packaged_task<void()>>(std::move(task));
    results_.push_back(packaged->get_future());
    loop_.Post([packaged] { (*packaged)(); });
  }

  void WaitUntilIdle() override {
    while (!results_.empty()) WaitForOldest();
  }

  bool IsIdle() const override { return results_.empty() || results_.back().wait_for(0s) == std::future_status::ready; }

  // Tasks that have not started may never run.
  void Stop() { thread_.reset(); }

 private:
  static constexpr size_t kMaxPendingTaskCount = 256;

  void WaitForOldest() {
    std::future<void> result = std::move(results_.front());
    results_.pop_front();
    result.get();
  }

  EventLoop loop_;
  std::deque<std::future<void>> results_;
  std::optional<LoopThread> thread_{std::in_place, loop_};
};

}  // namespace epochwall::controller
