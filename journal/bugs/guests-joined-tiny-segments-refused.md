# The switch refused a burst that it had joined itself

**Found by** an independent tester (a model), as a lead.

**How it showed.** Consecutive TCP segments of under 8 bytes were joined for a VM. If that VM forwarded the burst, it was dropped as malformed.

**Cause.** The bound on a burst's expansion was a minimum segment size.

**Fix.** The bound is a count of 8,192 segments, which also admits what a guest's own receive offload joins.

**Tests.** `OffloadTest.SplittingAJoinedRunGivesTheOriginalPackets` and `OffloadTest.BurstWithTooManySegmentsIsRefused`.
