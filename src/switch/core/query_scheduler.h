// Shares the forwarding thread's time for queries equally between tenants, however many each has and whatever they
// cost.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "absl/functional/function_ref.h"
#include "common/ids.h"
#include "switch/core/environment.h"

namespace epochwall::vswitch {

class QueryScheduler {
 public:
  // Returns true once it has finished. A long one returns false soon after `has_time` does.
  using Task = std::function<bool(Instant now, absl::FunctionRef<bool()> has_time)>;

  explicit QueryScheduler(Environment& environment) : environment_(environment) {}

  // May be called from a task.
  void AddTask(TenantId tenant, Task task);
  size_t GetTaskCount(TenantId tenant) const;
  bool HasWork() const { return !queues_.empty(); }
  // Runs the tasks of the tenant that has used the least time, in turn, for one slice.
  void RunSlice(Instant now);

 private:
  struct Queue {
    Duration used_time{};
    std::deque<Task> tasks;
  };

  Environment& environment_;
  std::map<TenantId, Queue> queues_;
  Duration virtual_time_{};  // The `used_time` of a new queue: that of the last one to run, before it ran.
};

}  // namespace epochwall::vswitch
