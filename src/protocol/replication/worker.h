// Lets a component without threads of its own pass work to one of its daemon's.
#pragma once

#include <functional>

namespace epochwall::replication {

// Runs tasks one at a time, in order. Either method rethrows what an earlier task threw.
class Worker {
 public:
  virtual ~Worker() = default;

  // Blocks while many tasks are pending.
  virtual void Post(std::function<void()> task) = 0;
  virtual void WaitUntilIdle() = 0;
  virtual bool IsIdle() const = 0;
};

}  // namespace epochwall::replication
