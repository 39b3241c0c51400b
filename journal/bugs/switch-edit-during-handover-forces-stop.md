# An edit while the successor was descheduled turned `node restart` into a stop

**Found by** an independent tester (a model). About 8,300 of a slow VM's 13,200 packets were lost, and the command exited with 0.

**Cause.** After 50 ms, or a decline, the running switch continues and appends to its policy cache. The successor compared that newer cache with the expired state's checksum, and gave up.

**Fix.** A mismatch counts only while the state's token is still readable and the attempt was not declined. Otherwise the successor asks again. It updates its index in either case,
because each state lists only the pages that changed since the last one.

**Test.** `HandoverClientTest.AsksAgainIfTheCacheIsNewerThanAnExpiredOrDeclinedState`.
