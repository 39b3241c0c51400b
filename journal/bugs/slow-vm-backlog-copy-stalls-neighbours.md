# The copy of slow VMs' backlogs cost a neighbour packets

**Found by** an independent tester (a model), as a regression of [the fix that passes them to the next process](slow-vm-backlog-dropped-by-restart.md).

**Symptom.** Two projects each had 23 MB queued for a slow VM. During `node restart` a third, which received 80,000 packets a second, stalled for 0.53 s and lost 19,500.

**Cause.** No worker reads while up to 64 MiB are encoded, sent and decoded, at about 10 ms for each MB.

**Fix.** The limit is 8 MiB. The same case stalled for 87 and 95 ms and lost nothing. With backlogs of 30,000 small packets each, it stalled for 53 and 68 ms.

**Cost, still open.** The slow VMs' projects lose the excess, which is [counted](slow-vm-backlog-omitted-uncounted.md). `test_large_backlog_survives_a_planned_restart`
passed with 64 MiB, and is now expected to fail.

**Not attempted.** Keeping the queues in a memfd and passing its descriptor would need no limit, but a new allocator and format.

**Test.** `SlowTunWritersTest.ExportIsLimitedAndRedistributesUnusedShares` checks the limit. The neighbour's loss depends on the machine's speed, and has no test.
