# The copy of slow VMs' backlogs cost a neighbour packets

**Found by** an independent tester (a model), as a regression of [the fix that passes them to the next process](slow-vm-backlog-dropped-by-restart.md).

**Symptom.** Two projects each had 23 MB queued for a slow VM. During `node restart` a third, which received 80,000 packets a second, stalled for 0.53 s and lost 19,500.

**Cause.** No worker reads while up to 64 MiB are encoded, sent and decoded, at about 10 ms for each MB.

**Fix.** The limit is 8 MiB. The same case stalled for 87 and 95 ms and lost nothing. With backlogs of 30,000 small packets each, it stalled for 53 and 68 ms.

**Its cost.** The slow VMs' projects lost the excess, which is [counted](slow-vm-backlog-omitted-uncounted.md).

**Second fix.** A handover's state only names the tenants that have a backlog. The successor takes the token and forwards, while those tenants' writers wait. The predecessor
then encodes and sends the backlog, and the successor decodes it on a background thread and puts it before the newer writes. No other tenant waits, so the limit is 256 MiB:
eight full queues, and half of what the handover's timeout of 5 s allows at 10 ms for each MB. That size was not tested.
With a backlog of 17 MB, in three runs each on three cores, 0.3.0's handover took 63, 74 and 68 ms and dropped about 8,500 of 13,200 packets. It now takes 5.4, 3.6 and 5.5 ms, and drops none.

**Not chosen,** by reasoning. Queues in a memfd would need an allocator and a format, and each write's deletion check and metadata would still be handled during the stall:
about 4 us for each, by the figures above. A `fork` at the stop would also serve a restart without a handover, but its child would inherit other threads' locks.

**Still open.** A stop with SIGINT has no successor that forwards meanwhile, so it keeps 8 MiB. `test_large_backlog_survives_a_restart_without_handover` is expected to fail.

**Test.** `test_large_backlog_survives_a_planned_restart` and `InheritedMessagesPrecedeThoseThatArrivedDuringTheirCopy`.
`SlowTunWritersTest.ExportIsLimitedAndRedistributesUnusedShares` checks the limit. The neighbour's loss depends on the machine's speed, and has no test.
