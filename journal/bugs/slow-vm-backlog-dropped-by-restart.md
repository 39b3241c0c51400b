# A planned restart dropped the backlog of a slow VM

**Found by** the fix of [the same loss at an edit](slow-vm-backlog-dropped-by-edit.md), as its remainder.

**Symptom.** After `node restart` or SIGINT, a TUN VM with a slow firewall lost the packets that were queued for it. Every tenant first stalled for 250 ms.

**Cause.** The switch waited that long for the queues, and dropped the rest.

**Fix.** The writers stop after the write in progress. Their messages and `Admission`s go to the successor or the keeper as a `TunBacklog`. The next process
queues them when their device is attached, before any worker can write to it, and judges each again. The limit of 10 s still counts from the first verdict.

- The `DeletionLog` is not passed on. The previous process leaves out what it refuses.
- After SIGINT the next process has no lease at first, so such a message [waits up to 2 s](slow-vm-backlog-dropped-by-pause.md) for one.
- If the handover fails, the writers resume with their own queues.

**Cost.** All tenants wait during the copy, so it is limited to 8 MiB. The first limit, 64 MiB, caused [a regression](slow-vm-backlog-copy-stalls-neighbours.md). A drop sample of an inherited
message describes the merged segment. SIGTERM no longer waits 250 ms for the queues; it discards the sockets' packets too.

**Not chosen.** Letting the previous process finish its writes: it would need the successor's edits, deletions and leases.

**Test.** `test_backlog_of_a_slow_vm_survives_a_planned_restart`, and the suspended and inherited
messages of `SlowTunWritersTest`. Those replace `MessageThatADrainHasGivenUpOnIsDropped`, which required the loss.
