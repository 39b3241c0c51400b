#include "control/sequencer/failure_detector.h"

#include <gtest/gtest.h>

namespace epochwall::sequencer {
namespace {

TEST(FailureDetectorTest, OnlyTheSecondHeadChangeOfATermProvesThatTheControllerRuns) {
  FailureDetector detector;
  const Instant start(1h);
  detector.NoteHeadChange(start, /*term=*/5);
  EXPECT_FALSE(detector.NeedsBarrier(start + 100ms));
  detector.NoteHeadChange(start + 150ms, /*term=*/6);
  EXPECT_TRUE(detector.NeedsBarrier(start + 200ms));
  detector.NoteBarrier(start + 200ms);
  EXPECT_TRUE(detector.HasFailed(start + 210ms, /*is_silent=*/true));
  EXPECT_FALSE(detector.HasFailed(start + 210ms, /*is_silent=*/false));
  detector.NoteHeadChange(start + 220ms, /*term=*/6);
  EXPECT_FALSE(detector.HasFailed(start + 300ms, /*is_silent=*/true));
  EXPECT_FALSE(detector.NeedsBarrier(start + 300ms));
}

}  // namespace
}  // namespace epochwall::sequencer
