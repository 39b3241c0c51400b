// Runs an event loop on a thread of its own, until destroyed. Declare it after whatever the loop's handlers use.
#pragma once

#include <thread>

#include "common/event_loop.h"

namespace epochwall {

class LoopThread {
 public:
  explicit LoopThread(EventLoop& loop) : loop_(loop), thread_([&loop] { loop.Run(); }) {}
  ~LoopThread() { loop_.Stop(); }

 private:
  EventLoop& loop_;
  std::jthread thread_;
};

}  // namespace epochwall
