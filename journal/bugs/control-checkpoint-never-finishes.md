# Bulk updates kept a checkpoint from finishing

**Found by** an independent tester (a model).

**How it showed.** One project moved 4,000 ports between two groups, again and again. No checkpoint completed, the log grew by 10 MiB a second,
and once etcd was full every project got 507 for good.

**Cause.** A write carried up to 512 KiB of log but 256 KiB of checkpoint, and most of that log was history, appended just ahead of the scan.

**Fix.** The scan omits the history and idempotency rows that are newer than its start, since a loader replays them from the log anyway.
A chunk may be as large as its write's log, so the scan also outruns new resources.

**Cost.** A write has up to 1 MiB of each checkpoint, but only if it has as much log. The head has one more field, which 0.2.0 may ignore.

**Rejected.** Trimming while etcd is full. It refuses the transaction that would move the head, and deletions without that comparison could
reach the log of a restored store. With the log bounded, only a quota below the documented need fills.

**Test.** `LargeRecordTest.CheckpointsKeepPaceWithConsecutiveBulkUpdates`.
