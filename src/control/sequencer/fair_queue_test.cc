#include "control/sequencer/fair_queue.h"

#include <gmock/gmock.h>

namespace epochwall::sequencer {
namespace {

constexpr TenantId kBusy{1};
constexpr TenantId kQuiet{2};

TEST(FairQueueTest, NewcomerOvertakesABacklog) {
  FairQueue<int> queue(1000, 2000);
  for (int item = 0; item < 100; ++item) queue.Push(kBusy, 10, item);
  EXPECT_EQ(queue.Pop(), 0);
  queue.Push(kQuiet, 10, -1);
  EXPECT_THAT((std::vector{queue.Pop(), queue.Pop(), queue.Pop()}), ::testing::ElementsAre(1, -1, 2));
}

TEST(FairQueueTest, ProjectsShareByCost) {
  FairQueue<TenantId> queue(1000, 2000);
  for (int count = 0; count < 10; ++count) queue.Push(kBusy, 100, kBusy);
  for (int count = 0; count < 100; ++count) queue.Push(kQuiet, 10, kQuiet);
  int busy_count = 0;
  for (int count = 0; count < 55; ++count) busy_count += queue.Pop() == kBusy;
  EXPECT_EQ(busy_count, 5);
}

TEST(FairQueueTest, FullQueueStillAdmitsAQuietProject) {
  FairQueue<int> queue(100, 100);
  queue.Push(kBusy, 100, 0);
  EXPECT_FALSE(queue.HasRoom(kBusy, 1));
  EXPECT_TRUE(queue.HasRoom(kQuiet, 10));
  EXPECT_FALSE(queue.HasRoom(kQuiet, 60));
  EXPECT_THAT(queue.ExtractIf([](int) { return true; }), ::testing::ElementsAre(0));
  EXPECT_TRUE(queue.HasRoom(kBusy, 100));
}

}  // namespace
}  // namespace epochwall::sequencer
