# A full etcd kept the log that a checkpoint had replaced

**Found by** an independent tester (a model), by reading.

**How it showed.** If etcd became full in the 5 s between a checkpoint's end and its trimming, the older log and checkpoint stayed, and edits got 507 until the operator added space.

**Cause.** The controller trims in the transactions that replace `head`, and a full etcd refuses those.

**Fix.** While etcd has an alarm, the leading member's maintenance process reads `head` and deletes the same keys with plain deletions, which etcd accepts.
The periodic compaction and the existing defragmentation then free the space. `head` lists the keys until the controller can write again.

**Rejected.** Deleting from the controller. A plain deletion has no condition, and one from a paused controller could arrive after etcd was rolled back or replaced and needs those keys again.

**Cost.** A standby that is then still behind the checkpoint reports a missing key once, and loads the checkpoint.

**Test.** `test_a_full_etcd_deletes_the_log_before_its_checkpoint`. Its quota is too small for edits to resume by the deletion alone, so it does not show that.
