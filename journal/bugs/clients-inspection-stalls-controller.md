# Two inspection requests stalled every project's edits

**Found by** an independent tester (a model), as twins of [the dry run's stall](clients-dry-run-stalls-controller.md).

**Symptom.** A `POST /v1/drops` with 8 MiB of cursors delayed other projects' edits by up to 0.6 s. `connections --port NAME`, where 50,000 ports had that name, delayed them by up to 2.2 s.
Both caused takeovers.

**Cause.** The sequencer's thread parsed that body, and read every match twice.

**Fix.** A body over 32 KiB is parsed in the pool. A name's lookup stops at the second match in the selected project. No other inspection parses a body on that thread.

**Cost.** The error no longer says how many resources have the name.

**Tests.** `LargeInspectionTest.*`. They compare CPU times within one run, and have no absolute limit.
