# `make test` failed during a machine's first 1,000 s

**Found by** a design review (a model).

**Symptom.** Both `LargeInspectionTest` cases got 421 on a machine that had just booted.

**Cause.** `control/inspection` read the real clock, while the sequencer under test ran on a virtual one that started at 1,000 s. With a lower
uptime, each response's commit wait had already timed out. With a higher one, it never did, which hid the mistake.

**Fix.** Inspections take the time from the sequencer's `Executor`. The virtual clock starts at 10 years, so any such reading now fails on every machine.

**Cost.** None.

**Test.** `LargeInspectionTest`, at any uptime.
