#include "switch/io/wakeup_moderator.h"

#include <gtest/gtest.h>

namespace epochwall::vswitch {
namespace {

constexpr Duration kInterval = 200us;

// Returns how many of the wake-ups ended with the sockets being polled.
size_t CountPolls(WakeupModerator& moderator, size_t wakeup_count, Duration gap, size_t messages_per_wakeup,
                  size_t messages_per_poll) {
  size_t poll_count = 0;
  Instant now{1h};
  for (size_t index = 0; index < wakeup_count; ++index) {
    now += moderator.is_polling() ? kInterval : gap;
    moderator.RecordWakeup(now, moderator.is_polling() ? messages_per_poll : messages_per_wakeup);
    poll_count += moderator.is_polling() ? 1 : 0;
  }
  return poll_count;
}

TEST(WakeupModeratorTest, SparseBurstsAreNeverDelayed) {
  WakeupModerator moderator(kInterval);
  EXPECT_EQ(CountPolls(moderator, 1000, kInterval, 100, 100), 0);
}

TEST(WakeupModeratorTest, FrequentWakeupsArePolledUntilTheyStop) {
  WakeupModerator moderator(kInterval);
  EXPECT_GT(CountPolls(moderator, 1000, kInterval / 5, 1, 5), 950);
  EXPECT_LE(CountPolls(moderator, 1000, 1s, 1, 0), 8);
}

TEST(WakeupModeratorTest, RequestResponseFlowIsRarelyDelayed) {
  WakeupModerator moderator(kInterval);
  EXPECT_LT(CountPolls(moderator, 1000, kInterval / 3, 1, 1), 50);
}

TEST(WakeupModeratorTest, ZeroIntervalNeverPolls) {
  WakeupModerator moderator(0us);
  EXPECT_EQ(CountPolls(moderator, 1000, 0us, 1, 100), 0);
}

}  // namespace
}  // namespace epochwall::vswitch
