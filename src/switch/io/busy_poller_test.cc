#include "switch/io/busy_poller.h"

#include <gtest/gtest.h>

namespace epochwall::vswitch {
namespace {

class BusyPollerTest : public testing::Test {
 protected:
  static Instant ReadClock() { return now_; }
  // Returns whether the worker then polls.
  bool RunPasses(BusyPoller& poller, Duration idle_time, bool is_closed_loop = false) {
    for (int count = 0; count < 100; ++count) {
      poller.EndIdlePeriod(now_ += idle_time);
      poller.StartIdlePeriod(now_, is_closed_loop);
    }
    return poller.IsPolling(now_);
  }

  EventLoop loop_;
  static inline Instant now_{1h};
};

TEST_F(BusyPollerTest, PollsOnlyWhileIdlePeriodsAreShort) {
  BusyPoller poller(loop_, {}, /*is_adaptive=*/true, ReadClock);
  EXPECT_FALSE(RunPasses(poller, 150us));
  EXPECT_TRUE(RunPasses(poller, 30us));
  EXPECT_FALSE(poller.IsPolling(now_ + 1ms));
  EXPECT_FALSE(RunPasses(poller, 150us));
}

TEST_F(BusyPollerTest, PollsThroughLongerIdlePeriodsInAClosedLoop) {
  BusyPoller poller(loop_, {}, /*is_adaptive=*/true, ReadClock);
  EXPECT_TRUE(RunPasses(poller, 300us, /*is_closed_loop=*/true));
  EXPECT_TRUE(poller.IsPolling(now_ + 300us));
  EXPECT_FALSE(RunPasses(poller, 500us, /*is_closed_loop=*/true));
}

TEST_F(BusyPollerTest, FixedTimeIgnoresTheIdlePeriods) {
  BusyPoller enabled(loop_, 50us, /*is_adaptive=*/false, ReadClock);
  BusyPoller disabled(loop_, {}, /*is_adaptive=*/false, ReadClock);
  EXPECT_TRUE(RunPasses(enabled, 1s));
  EXPECT_FALSE(RunPasses(disabled, 1us));
}

TEST_F(BusyPollerTest, StopsPollingWhileItsThreadIsPreempted) {
  BusyPoller poller(loop_, {}, /*is_adaptive=*/true, ReadClock);
  int preemption_count = 0;
  for (; preemption_count < 100 && RunPasses(poller, {}); ++preemption_count) {
    now_ += 2ms;
    loop_.Poll();
  }
  EXPECT_EQ(preemption_count, 3);
  now_ += 1h;
  EXPECT_TRUE(RunPasses(poller, {}));
}

}  // namespace
}  // namespace epochwall::vswitch
