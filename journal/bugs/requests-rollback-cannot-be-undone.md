# A large rollback could not be rolled back

**Found by** an independent tester (a model).

**How it showed.** A rollback removed three groups of 110,000 IPv6 addresses, and its inverse got 413.

**Cause.** A rollback could remove 8 MiB. Restoring that logs three times as much, against a limit of 16 MiB.

**Fix.** A rollback is limited by a measure that is the same for its inverse: 8 MiB of changed resources and addresses, before
plus after. Its record may have four times that.

**Cost.** A record of up to 32 MiB, in parts as before.

**Rejected.** Limiting a rollback to removing 4 MiB would refuse rollbacks that can work.

**Test.** `LargeRollbackTest.ARollbackThatRemovesSevenMegabytesIsUndone`.
