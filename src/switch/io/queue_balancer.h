// Chooses sockets and device queues to move from busy workers to others, because a queue's first reader is chosen
// without knowing its load. See journal/worker-independence.md.
#pragma once

#include <vector>

#include "switch/io/fair_scheduler.h"

namespace epochwall::vswitch {

// A batch that takes longer was paused, which is no load.
inline constexpr Duration kMaxBatchBusyTime = 20ms;

struct QueueLoad {
  PacketSource::Link link{};
  uint32_t queue_index = 0;
  size_t reader_index = 0;  // From 1.
  Duration busy_time{};
  bool is_movable = false;
  PortId device_port{};  // With Link::kTun.
};

struct QueueMove {
  QueueLoad load;
  size_t new_reader_index = 0;
};

// `loads` were measured over `interval`. Thread 0 is the control thread, which gets no queue.
std::vector<QueueMove> PlanQueueMoves(std::vector<QueueLoad> loads, size_t thread_count, Duration interval);

}  // namespace epochwall::vswitch
