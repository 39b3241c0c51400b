# Repeated writes multiplied the load of a slow etcd

**Found by** a developer (a model): `test_two_lost_disks_recover_by_themselves[lagging]` still failed under CPU starvation after [the earlier fix](slow-etcd-stalls-rejoin.md).

**How it showed.** With eight clusters on three busy cores, 8 of 32 runs failed. etcd recovered each time, but some edit got no answer within the test's 0.5 s for 30 s.
In failed runs with twelve clusters, etcd's log had 13 to 15 Raft entries for each revision, and its leader changed every few seconds.

**Cause.** A controller sent each write again every 50 ms, and each barrier every 15 ms, until commits took over 500 ms. Each copy is a Raft entry, and starts a search for the
leader with 375 calls a second. So once commits took over 50 ms, the controllers added load that kept them slow.

**Fix.** The delay is at least twice the recent average latency. One stall does not raise a write's.

**Cost.** While etcd is slow, a write to a paused member is repeated later, by up to 1 s. Nothing changes below 25 ms, or 7 ms for a barrier.

**Tests.** `test_slow_commits_are_not_repeated`: with answers delayed by 0.3 s, 117 entries for 22 revisions became 25 for 25. `HedgeDelayTest`.
