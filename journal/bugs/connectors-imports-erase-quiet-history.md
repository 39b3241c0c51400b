# Large writes erased a quiet project's history

**Found by** an independent tester (a model).

**How it showed.** After 113 projects had each made one write of several MB, a project with a few KB of history got 410 for a rollback.

**Cause.** Past 288 MiB, only the largest project was tried. If its only row was the current edit's, the oldest row of any project expired.

**Fix.** The loss falls on the largest project that has an earlier row.

**Cost.** None.

**Rejected.** Also passing over projects whose rows are under a minute old. Four bursts of 24 MiB would then erase every quiet project's
history to hold 96 MiB, which is what the burst limit exists to avoid.

**Test.** `ExpiryTest.ALargestProjectWithOnlyItsNewRowCostsAQuietOneNothing`.
