#include "switch/io/pause_detector.h"

#include <gtest/gtest.h>

namespace epochwall::vswitch {
namespace {

constexpr Instant kStartTime{100s};

TEST(PauseDetectorTest, ThreadThatWakesForItsInputNeedsNoTimer) {
  PauseDetector detector(kStartTime);
  Instant now = kStartTime;
  for (int count = 0; count < 1000; ++count) {
    now += count % 80 * 1ms;
    ASSERT_LT(now, detector.GetDeadline()) << count;
    detector.Tick(now);
  }
  EXPECT_EQ(detector.GetLastPause(now).end_time, kStartTime);
}

TEST(PauseDetectorTest, IdleThreadHasNoPause) {
  PauseDetector detector(kStartTime);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(detector.Tick(detector.GetDeadline() + 50ms));
  EXPECT_EQ(detector.GetLastPause(detector.GetDeadline()).end_time, kStartTime);
}

TEST(PauseDetectorTest, FindsEachPauseWhateverItsPhase) {
  for (Instant start_time = kStartTime + 1s; start_time < kStartTime + 2s; start_time += 7ms) {
    PauseDetector detector(kStartTime);
    for (Instant now = kStartTime; now <= start_time; now += 1ms) detector.Tick(now);
    const Instant end_time = start_time + PauseDetector::kMinPauseLength;
    detector.Tick(end_time);
    const datapath::Pause pause = detector.GetLastPause(end_time + 1ms);
    ASSERT_LE(pause.start_time, start_time);
    ASSERT_GT(pause.start_time, start_time - 100ms);
    ASSERT_EQ(pause.end_time, end_time);
  }
}

TEST(PauseDetectorTest, JoinsPausesWithAShortGap) {
  PauseDetector detector(kStartTime);
  for (const Duration time : {100ms, 200ms, 1000ms, 1050ms, 1100ms, 2000ms}) detector.Tick(kStartTime + time);
  EXPECT_EQ(detector.GetLastPause(kStartTime + 2s).start_time, kStartTime + 200ms);
}

}  // namespace
}  // namespace epochwall::vswitch
