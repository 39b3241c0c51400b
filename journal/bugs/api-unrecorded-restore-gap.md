# A rollback accepted an epoch that a restore by 0.2.0 had discarded

**Found by** the developer (a model) of [the fix for new restores](operator-rollback-to-discarded-epoch.md), as its remainder. The rollback
reported success and restored the backup's state.

**Cause.** Restores before 0.3.0 did not record the backup's epoch.

**Fix.** Every edit leaves a history row, and a restore keeps only the backup's. So in a generation that an unrecorded restore ended, an epoch is
accepted if some project has a history row or floor at or after it in that generation. Any other gets 410.

**Cost.** A few real epochs are refused too: placement changes after the backup's last edit, and epochs whose evidence has expired. A project's own
listed epochs always work. The check reads one row for each project, only for such generations. In `/v1/epochs` a project gets 404, and the operator 410.

**Test.** `test_an_epoch_that_version_0_2_0_discarded_is_refused`.
