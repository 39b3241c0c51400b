# One epoch could not be rolled back

**Found by** an independent tester (a model).

**How it showed.** Emptying a group of 160,000 IPv6 prefixes took one epoch, and its rollback got 413.

**Cause.** A deletion logs a resource in the history alone. Its inverse logs the history, the rows and the deltas, under the same limit.

**Fix.** A rollback may log twice as much as another write, and has no limit on what it reads: the project's history bounds that. One
epoch removes at most 4 MiB, so three copies of that fit. A rollback over several large epochs may still get 413, which now
says to roll back to a later epoch first.

**Cost.** A record of up to 16 MiB, in parts as before.

**Rejected.** A rollback in steps would enforce policies that never existed.

**Test.** `LargeRollbackTest.TheDeletionOfTheLargestAddressGroupIsUndone`.
