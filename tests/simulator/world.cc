#include "world.h"

#include <algorithm>

namespace epochwall::simulator {

void World::ScheduleAt(RealTime time, Action action) {
  events_.push_back({std::max(time, now_), event_count_++, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

void World::RunFor(Duration duration) {
  const RealTime end = now_ + duration;
  while (!events_.empty() && events_.front().time <= end) {
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
  }
  now_ = end;
}

bool World::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  for (const RealTime end = now_ + timeout; !is_done(); RunFor(10ms)) {
    if (now_ >= end) return false;
  }
  return true;
}

void World::ReportViolation(const std::string& check, RealTime time, const std::string& detail) {
  violations_.try_emplace(check, fmt::format("t={:.4f} {}", ToSeconds(time), detail));
}

}  // namespace epochwall::simulator
