# A host with over about 750 instance ports sent Nova a request that it always refused

**Found by** an independent tester (a model).

**How it showed.** After a restart of that switch, every batch of events got 413, and no instance booted there.

**Cause.** A batch ended only between hosts, and was one request. Nova accepts 114,688 bytes by default.

**Fix.** A batch goes in requests of at most 200 events, and counts as delivered after the last.

**Test.** `PortStatusTest.EventsOfADenseHostFitNovasRequestSize`.
