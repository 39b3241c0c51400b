#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using TakeoverTest = testing::VirtualControlPlane;

TEST_F(TakeoverTest, ControllerWithoutRelaysIsReplacedUnderLoad) {
  StartAll();
  const int active = GetActiveIndex();
  network.Isolate(GetControllerName(active));
  EXPECT_TRUE(RunUntil(900ms, [&] {
    SubmitCreate(active, "load");
    return GetActiveIndex() != active;
  }));
}

TEST_F(TakeoverTest, EarlierPausesDoNotDelayATakeoverPastOneSecond) {
  StartAll();
  for (int round = 0; round < 16; ++round) {
    const int active = GetActiveIndex();
    controllers[active]->node.is_paused = true;
    ASSERT_TRUE(RunUntil(900ms, [&] { return GetActiveIndex() != active; })) << "round " << round;
    controllers[active]->node.is_paused = false;
    RunFor(1s);
  }
}

TEST(TakeoverBackoffTest, OnlyLongComputationsKeepDoublingTheGracePeriod) {
  for (const Duration computation_time : {0ms, 500ms}) {
    FailureDetector detector;
    Instant now(1h);
    for (int round = 0; round < 3; ++round) {
      detector.NoteComputation(now += 2s, computation_time);
      detector.NoteDemotion(now);
    }
    detector.NoteBarrier(now);
    EXPECT_EQ(detector.HasFailed(now + 1s), computation_time == 0ms);
  }
}

}  // namespace
}  // namespace epochwall::sequencer
