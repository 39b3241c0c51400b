#include "switch/io/queue_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace epochwall::vswitch {
namespace {

using Link = PacketSource::Link;

constexpr size_t kThreadCount = 9;

// Eight VM-link addresses, and one tenant's four tunnel queues with as many packets.
std::vector<QueueLoad> MakeLoads(Duration address_time) {
  std::vector<QueueLoad> loads;
  for (uint32_t index = 1; index < kThreadCount; ++index)
    loads.push_back({Link::kVmLink, index, index, address_time, true});
  for (uint32_t index = 5; index < kThreadCount; ++index)
    loads.push_back({Link::kTunnel, index, index, 2 * address_time, true});
  return loads;
}

TEST(QueueBalancerTest, BusyWorkersAreBalancedOnce) {
  std::vector<QueueLoad> loads = MakeLoads(20ms);
  for (const QueueMove& move : PlanQueueMoves(loads, kThreadCount, 100ms)) {
    for (QueueLoad& load : loads) {
      if (load.link == move.load.link && load.queue_index == move.load.queue_index)
        load.reader_index = move.new_reader_index;
    }
  }
  std::vector<Duration> busy_times(kThreadCount);
  for (const QueueLoad& load : loads) busy_times[load.reader_index] += load.busy_time;
  EXPECT_EQ(std::ranges::count(busy_times, 40ms), kThreadCount - 1);
  EXPECT_TRUE(PlanQueueMoves(loads, kThreadCount, 100ms).empty());
}

TEST(QueueBalancerTest, LightAndImmovableQueuesStay) {
  EXPECT_TRUE(PlanQueueMoves(MakeLoads(5ms), kThreadCount, 100ms).empty());
  std::vector<QueueLoad> loads = MakeLoads(20ms);
  for (QueueLoad& load : loads) load.is_movable = false;
  EXPECT_TRUE(PlanQueueMoves(loads, kThreadCount, 100ms).empty());
}

}  // namespace
}  // namespace epochwall::vswitch
