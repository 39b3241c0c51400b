# A planned restart omitted part of a backlog without counting it

**Found by** an independent tester (a model), as a remainder of [an earlier fix](slow-vm-backlog-dropped-by-restart.md).

**Symptom.** A slow VM lost a quarter of 16,000 queued datagrams because two other projects had backlogs of 24 KB. `drops` was empty.

**Cause.** Each tenant got an equal share of the limit, even if the others did not use theirs. Messages beyond it, and those that the export refused, were skipped.

**Fix.** The shares are max-min fair. `TunBacklog.drops` has a count for each port and reason, and the next process queues it as a message that has no bytes and no lease,
so it is counted and never written. The field is optional, and no release has a `TunBacklog`.

**Limits.** The limit is [now 8 MiB](slow-vm-backlog-copy-stalls-neighbours.md), so in that case 4,307 datagrams arrive and 11,693 are counted. What the previous process
had already dropped, as after a deletion, is in its own counters, which a restart resets. If the port's device does not return, the reason becomes `no_device`.

**Test.** `ExportIsLimitedAndRedistributesUnusedShares` and `OmittedMessagesAreCountedAfterTwoRestarts` of `SlowTunWritersTest`.
`test_large_backlog_survives_a_planned_restart` requires an exact count before its expected failure.
