// Where the sequencer runs large requests, and how it measures time. The daemon has a thread pool.
#pragma once

#include <functional>

#include "common/clock.h"

namespace epochwall::sequencer {

class Executor {
 public:
  using Callback = std::function<void(Instant now, Duration cpu_time)>;

  virtual ~Executor() = default;

  // Runs `task` and destroys it, on any thread. Then calls `callback`, unless it is empty, on the sequencer's thread:
  // never inside this call, and never after the sequencer is destroyed. Poll the sequencer afterwards.
  virtual void Run(std::function<void()> task, Callback callback) = 0;
  // How many large reads, and how many large writes, may run at once.
  virtual size_t GetConcurrency() const = 0;
  // Times small requests. In a simulation it may stand still.
  virtual Instant ReadTime() = 0;
};

}  // namespace epochwall::sequencer
