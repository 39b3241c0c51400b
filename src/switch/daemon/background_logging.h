#pragma once

#include <memory>

#include "switch/daemon/worker_thread.h"

namespace epochwall::vswitch {

// While it exists, `thread` writes the log, so that a slow disk or a full pipe never blocks the thread that logs.
// Lines beyond kMaxQueuedLineCount are dropped, and the log says how many. Construct it while no other thread logs.
class BackgroundLogging {
 public:
  static constexpr size_t kMaxQueuedLineCount = 4096;

  explicit BackgroundLogging(WorkerThread& thread);
  BackgroundLogging(const BackgroundLogging&) = delete;
  ~BackgroundLogging();

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;
};

}  // namespace epochwall::vswitch
