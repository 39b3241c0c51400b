#include "control/sequencer/fair_queue.h"

#include <gmock/gmock.h>

namespace epochwall::sequencer {
namespace {

constexpr TenantId kBusy{1};
constexpr TenantId kQuiet{2};

TEST(FairQueueTest, NewcomerOvertakesABacklog) {
  FairQueue<int> queue(1000, 2000);
  for (int item = 0; item < 100; ++item) queue.Push(kBusy, 10, item);
  EXPECT_EQ(queue.Pop().item, 0);
  queue.Charge(kBusy, 1us);
  queue.Push(kQuiet, 10, -1);
  EXPECT_THAT((std::vector{queue.Pop().item, queue.Pop().item, queue.Pop().item}), ::testing::ElementsAre(-1, 1, 2));
}

TEST(FairQueueTest, ProjectsShareByTimeAndNotBySize) {
  FairQueue<int> queue(10000, 20000);
  for (int count = 0; count < 10; ++count) queue.Push(kBusy, 1, 0);
  for (int count = 0; count < 100; ++count) queue.Push(kQuiet, 100, 0);
  int busy_count = 0;
  for (int count = 0; count < 55; ++count) {
    const TenantId tenant = queue.Pop().tenant;
    queue.Charge(tenant, tenant == kBusy ? 10ms : 1ms);
    busy_count += tenant == kBusy;
  }
  EXPECT_EQ(busy_count, 5);
}

TEST(FairQueueTest, AnIdleProjectKeepsItsDebtAndGainsNoCredit) {
  FairQueue<int> queue(1000, 2000);
  for (int count = 0; count < 10; ++count) {
    queue.Push(kBusy, 1, 0);
    queue.Charge(queue.Pop().tenant, 2500us);
  }
  queue.Push(kBusy, 1, 0);
  for (int count = 0; count < 10; ++count) queue.Push(kQuiet, 1, 0);
  int quiet_count = 0;
  for (; queue.Pop().tenant == kQuiet; ++quiet_count) queue.Charge(kQuiet, 1ms);
  EXPECT_EQ(quiet_count, 3);
}

TEST(FairQueueTest, ABlockedItemLetsOthersPassAndThenGoesFirst) {
  FairQueue<int> queue(1000, 2000);
  for (int item = 0; item < 2; ++item) queue.Push(kBusy, 1, item);
  queue.Block(queue.Pop(), {});
  EXPECT_EQ(queue.Pop().item, 1);
  EXPECT_FALSE(queue.CanPop());
  queue.Push(kBusy, 1, 2);
  queue.Unblock();
  EXPECT_THAT((std::vector{queue.Pop().item, queue.Pop().item}), ::testing::ElementsAre(0, 2));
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
