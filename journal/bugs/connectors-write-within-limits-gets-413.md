# A write within the documented limits got 413

**Found by** an independent tester (a model).

**How it showed.** A transaction that moved 5,000 ports to another group was refused with a record of 7.0 MB.

**Cause.** One history or idempotency row had an undocumented limit of 4 MiB, and an update stores each resource twice in it.

**Fix.** A row may fill its record, since records and checkpoints carry it in parts. The 4 MiB now bound only what an epoch removes, which
keeps its rollback within 16 MiB, and are documented.

**Cost.** Rows may be twice as large.

**Test.** `LargeRollbackTest.AnUpdateThatFillsTheRecordCommitsAndIsUndone`.
