#include "control/controller/hedge_delay.h"

#include <gtest/gtest.h>

namespace epochwall::controller {
namespace {

constexpr Duration kMinDelay = 50ms;

TEST(HedgeDelayTest, FollowsALastingLatency) {
  HedgeDelay delay;
  Instant now{1h};
  const auto answer_writes = [&](Duration latency) {
    for (int count = 0; count < 20; ++count, now += latency) delay.NoteAnswer(now + latency, now);
  };
  answer_writes(300ms);
  EXPECT_GT(delay.GetDelay(now, kMinDelay), 500ms);
  EXPECT_EQ(delay.GetDelay(now + 5s, kMinDelay), kMinDelay);
  answer_writes(3ms);
  EXPECT_EQ(delay.GetDelay(now, kMinDelay), kMinDelay);
}

TEST(HedgeDelayTest, IgnoresOneStall) {
  HedgeDelay delay;
  const Instant start_time{1h};
  for (int index = 0; index < 4; ++index) delay.NoteAnswer(start_time + 3s, start_time + index * 2ms);
  EXPECT_EQ(delay.GetDelay(start_time + 3s, kMinDelay), kMinDelay);
}

}  // namespace
}  // namespace epochwall::controller
