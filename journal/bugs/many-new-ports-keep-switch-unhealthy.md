# A switch stayed unhealthy after it had gained 48,400 ports

**Found by** a CI run on a machine that also ran other clusters, in the set-up of the test of a [flood from sparse port numbers](flood-among-interleaved-ports.md).

**Symptom.** In a cluster of two hosts, the switch had applied every binding, but its `/healthz` failed for the next 30 s. Its leases lapsed repeatedly.

**Cause.** A turn of the event loop runs the streams of only a few slices of 64 ports. Several other jobs visited every port. Once one of them outlasted its interval, it ran in every turn, so the
total cost was quadratic. `perf` showed the next one after each fix. A slow host then met a livelock: a port that had opened its stream waited
behind all other due ports, and after 2 s its holder revoked the token to start a refill.

| Job | Before | Fix |
| --- | --- | --- |
| A port's run after an open or a restore | behind all due ports | ahead of them |
| Announcements | a pass over all restoring ports every 20 ms | a queue by due time, 256 ports a tick, and 20 µs per port between scans |
| `/healthz` and `/metrics` | four passes for each request | lazily pruned sets of restoring and blocked ports. Only metrics count replicas, and that search resumes at its last match. |
| Fill requests | all unfilled ports every 20 to 250 ms, which overflowed the host's socket | 256 ports every 20 ms |
| Refills | all of them every 10 ms | 256 every 10 ms |
| Plans | spaced from their start, and retries not at all | from 1,024 ports on, spaced from their end. Fewer passes. |
| The sweeper | six passes a second over all ports, by each of the 16 shards of 8 workers | two, over the shard's own ports |

**Result.** Single runs on two cores of a loaded machine, with metrics or health polled every 20 ms. Each busy loop had its own session, as each node has.
The times run from the last port's creation, or from the wipe, until every replica is filled.

| Hosts | Busy loops | Before | After |
| --- | --- | --- | --- |
| 2, after a wipe of the host | 0 | about 7 s and over 10 s, without that polling | 1.3 s |
| 2 | 8 | the bindings were not applied after 120 s | 5.8 s, and no lease lapsed |
| 4 | 2 | not applied after 20 s, and the holder's leases lapsed too | healthy after one lapse, but 57% were filled after a further 30 s |
| 4 | 8 | not run | healthy after six lapses, but 9% were filled after a further 30 s |
| 2, with 8 workers | 1, and two unit test processes | not run | healthy without a lapse. Every replica was complete, but the host still reported a missing one after 30 s. |

Release 0.2.0 has the bug in a milder form. With two hosts and eight busy loops it kept its leases, but had filled 55% after 30 s.

**Open.** The last three rows. With 8 workers the limits apply to each of 16 shards, and the host's socket still overflowed; that run was not profiled.
With four hosts, the switch had a third or a seventh of a core for 145,200 streams. A plan still visits all of them in one turn,
and the holders' refills compete with the host. Whether these runs would have finished was not checked. An incremental planner would be much new machinery.

**Cost.** A shard of a wiped holder asks for at most 12,800 replicas a second, and starts as many refills. With over 1,000 restoring ports,
the announcement of a migration waits up to 20 µs per port, instead of 20 ms. From 10,000 ports on, a lost placement request is repeated later than after 100 ms.

**Test.** The five tests of `many_ports_test.cc`, in virtual time. The cost of a health check and of the sweeper has none.

An independent tester (a model) measured two more costs. With 6,000 ports and one worker, a rolling wipe of five switches took 2.7 s instead of 1.1.
With 10,000 ports, a delisted holder that returned at once was refilled after about 3 s instead of under 1.

**Later.** Streams now have [flow control](../many-ports.md), and a holder starts no refill while the host is filling its other replicas. After a wipe with 44,000 ports, `status` stayed failing for over 60 s before, and
is now clear after 4 to 6 s with one worker and 20 s with eight on one core. The three open rows were not run again. `RestoreRepeatsFewRequests` tests the window.

**Fixed** by [the changes to retries and plans](../many-ports.md#the-cause). The three open rows again, with the ports created in requests of 2,200, in single runs on two shared cores.
The times run from the last request until no switch misses a replica. The old version ran later, under another load.

| Hosts, workers, busy loops | Before | After |
| --- | --- | --- |
| 4, 1, 2 | 5.2 s | 1.0 s |
| 4, 1, 8 | a third were filled after 60 s, and the lease lapsed twice | 7.6 s, without a lapse |
| 2, 8, 1 | 0.8 s | 0.7 s |
