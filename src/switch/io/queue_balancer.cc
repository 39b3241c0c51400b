#include "switch/io/queue_balancer.h"

#include <algorithm>

namespace epochwall::vswitch {

std::vector<QueueMove> PlanQueueMoves(std::vector<QueueLoad> loads, size_t thread_count, Duration interval) {
  std::vector<Duration> busy_times(thread_count);
  for (const QueueLoad& load : loads) busy_times[load.reader_index] += load.busy_time;
  std::ranges::sort(loads, std::greater(), &QueueLoad::busy_time);
  std::vector<QueueMove> moves;
  for (const QueueLoad& load : loads) {
    Duration& source_time = busy_times[load.reader_index];
    const auto target = std::min_element(busy_times.begin() + 1, busy_times.end());
    // Busy times omit most sending, so a worker beyond a quarter may be saturated. The margins keep noise from moving a
    // queue. A TCP stream grows into whatever time a move frees, so a device's queue has a smaller one.
    const int max_percent = load.link == PacketSource::Link::kTun ? 95 : 85;
    const bool is_worthwhile = source_time > interval / 4 && load.busy_time > source_time / 10 &&
                               *target + load.busy_time < source_time * max_percent / 100;
    if (!load.is_movable || !is_worthwhile) continue;
    source_time -= load.busy_time;
    *target += load.busy_time;
    moves.push_back({load, static_cast<size_t>(target - busy_times.begin())});
  }
  return moves;
}

}  // namespace epochwall::vswitch
