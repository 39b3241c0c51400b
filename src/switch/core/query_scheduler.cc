#include "switch/core/query_scheduler.h"

#include <algorithm>

namespace epochwall::vswitch {
namespace {

constexpr Duration kSliceTime = 200us;
// A simulated clock stands still during a slice, and a real one can be stepped.
constexpr Duration kMinChargedTime = 1us;
constexpr Duration kMaxChargedTime = 100ms;

}  // namespace

void QueryScheduler::AddTask(TenantId tenant, Task task) {
  queues_.try_emplace(tenant, Queue{virtual_time_}).first->second.tasks.push_back(std::move(task));
}

size_t QueryScheduler::GetTaskCount(TenantId tenant) const {
  const auto found = queues_.find(tenant);
  return found == queues_.end() ? 0 : found->second.tasks.size();
}

void QueryScheduler::RunSlice(Instant now) {
  if (queues_.empty()) return;
  const auto position = std::ranges::min_element(queues_, {}, [](const auto& entry) { return entry.second.used_time; });
  Queue& queue = position->second;
  virtual_time_ = queue.used_time;
  const WallTime start = environment_.GetWallTime();
  const auto get_elapsed_time = [&] { return std::chrono::abs(Duration(environment_.GetWallTime() - start)); };
  const auto has_time = [&] { return get_elapsed_time() < kSliceTime; };
  for (size_t count = queue.tasks.size(); count > 0; --count) {
    Task task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    if (!task(now, has_time)) queue.tasks.push_back(std::move(task));
    if (!has_time()) break;
  }
  queue.used_time += std::clamp(get_elapsed_time(), kMinChargedTime, kMaxChargedTime);
  if (queue.tasks.empty()) queues_.erase(position);
}

}  // namespace epochwall::vswitch
