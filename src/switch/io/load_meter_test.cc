#include "switch/io/load_meter.h"

#include <gtest/gtest.h>

namespace epochwall::vswitch {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  // Starts a pass every 100 us for 100 ms, and returns the number of busy windows.
  int RunPasses(Duration pass_time, size_t datagram_count) {
    int busy_count = 0;
    for (int index = 0; index < 1000; ++index, now_ += 100us)
      busy_count += meter_.RecordPass(now_, now_ + pass_time, datagram_count) ? 1 : 0;
    return busy_count;
  }

  LoadMeter meter_;
  Instant now_{1h};
};

TEST_F(LoadMeterTest, ReportsEachBusyWindowOnce) {
  EXPECT_EQ(RunPasses(50us, 1), 0);
  EXPECT_NEAR(RunPasses(70us, 1), 10, 1);
}

TEST_F(LoadMeterTest, HighRateFollowsDatagramsAndEndsWithTheFirstPassAfterAnIdlePeriod) {
  RunPasses(90us, 30);
  EXPECT_FALSE(meter_.has_high_rate());
  RunPasses(20us, 50);
  EXPECT_TRUE(meter_.has_high_rate());
  EXPECT_FALSE(meter_.RecordPass(now_ + 1s, now_ + 1s + 90us, 50));
  EXPECT_FALSE(meter_.has_high_rate());
}

}  // namespace
}  // namespace epochwall::vswitch
