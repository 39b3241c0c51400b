#include "switch/io/send_order.h"

#include <gmock/gmock.h>

#include <thread>

namespace epochwall::vswitch {
namespace {

TEST(SendOrderTest, WorkersSendInTicketOrderAndThoseWithoutOneLast) {
  SendOrder order(4, 1min);
  for (const size_t index : {2, 3, 1, 2}) order.TakeTicket(index);
  std::vector<size_t> senders;
  std::vector<std::jthread> threads(4);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      EXPECT_EQ(order.WaitForEarlierTickets(index), index != 0);
      senders.push_back(index);
      order.ReturnTicket(index);
    });
  }
  threads.clear();
  EXPECT_THAT(senders, testing::ElementsAre(2, 3, 1, 0));
}

TEST(SendOrderTest, PausedWorkerLosesItsTicket) {
  SendOrder order(2);
  order.TakeTicket(0);
  order.WaitForEarlierTickets(1);
  EXPECT_FALSE(order.WaitForEarlierTickets(0));
}

}  // namespace
}  // namespace epochwall::vswitch
