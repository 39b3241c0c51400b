# Restoring many ports

A wiped switch with 44,000 ports and 22,000 connections among them dropped packets for 15 to 19 s. Every port opened its streams at once, answers queued for longer than
the retry timeout, the holders counted as silent, and replacements added more streams. Held packets expired after 2 s.

Single runs on a busy machine. The switch has one core, and each connection sends one segment after the wipe, and again until all pass. The changes accumulate.

| Change | Workers | `restore_timeout` drops | All connections pass after | `status` is clear after |
| --- | --- | --- | --- | --- |
| none | 1 | 48,543 | 19.4 s | not within a further 60 s |
| a window of 256 streams for each holder; packets wait up to 10 s while the restore progresses | 1 | 45,192 | over 26 s | not within a further 60 s |
| held packets are polled at 50 µs for each queue, instead of every 50 ms | 1 | 0 | 3.2 s | 5.9 s |
| | 8 | 70,158 | over 31 s | not within 63 s |
| the shards divide the window; retries need admission too; waiting streams are silent only while their link is | 1 | 0, 0 | 2.9 s, 3.5 s | 4.3 s, 5.6 s |
| | 8 | 14,267 | 15.9 s | 19.6 s |

The window was expected to suffice. `perf` showed that replaying 22,000 queues took the time, and the longer wait made that worse.

A dead holder must not cost 240 ms for each window of ports. At first, all waiting streams then started as silent ones. One overflow of the socket thus removed the window,
and the switch did not recover, even with one worker. Now they keep waiting, and merely count as silent until the holder answers any stream.

## Under load

`restore-many-ports` has six switches with 5,000 ports each, 300 edits/s and 122,000 connections. Single runs on four cores, which other work shared; the changes accumulate.

| Change | Opening the connections | After a wipe |
| --- | --- | --- |
| none | stalled at 113,000, without any fault. Plans took about 40% of the CPU. | no recovery |
| silent streams and pushes count in the window; a long plan is followed by a pause | stalled at 111,000 in one run of two | no stream opened for 14 s, with 25,000 incomplete replicas on each switch |
| no refill, and fewer fill requests, while the host is filling; a polled packet does not run its port | finished in both runs | restored in 6 s in one run. The other did not recover in 30 s. |
| a holder with over 1,024 streams is replaced after 1.5 s of silence, not 0.24 s | finished | did not recover in 35 s |

Timers took most of each turn of the event loop, while input gets 0.5 ms of it. Late answers then made holders look silent, and each replacement added 5,000 streams.
The last change was expected to end that, because the one run that recovered had replaced no holder. It did not, and that run was not traced.

## The cause

The profile was flat, and suggested one stream for each holder instead of one for each port. Counting messages by type every 250 ms showed something else: the wiped switch
used 160 ms of CPU time in such an interval and often read **no** peer message at all. Its holders had answered.

Each of the 300 edits a second, and each lease, visited all 5,000 queues of held packets and replayed the first 512. A turn of the event loop then took about 10 ms, and input, which yields to
edits twice, got one batch in three turns. Unread answers caused retries, then refills of 15,000 replicas, then new holders. The streams themselves need only about 230,000 messages.

Single runs on four shared cores; the changes accumulate, and those in one row were not timed apart.

| Change | Packets lost | Longest stall | Redundancy returns after |
| --- | --- | --- | --- |
| none (two runs) | 1,903 and 111,741 | 10.8 s; no recovery | 17.5 s; not within 32 s |
| an epoch or a lease replays no port that awaits only holders, and those are polled a quarter as often; a round is not repeated while the holder answers earlier ones; a plan that had nothing to do is followed by 200 µs for each port; ports are found by a hash table | 1 | 5.3 s | 6.3 s |
| an edit prefetches its tenant's ports in batches of 32; a small replica is read without lookups while others wait; incomplete replicas are counted from a set | 0 | 3.0 s | 4.3 s |

The one lost packet belonged to a short connection on a reused 5-tuple, and was not traced. An edit's visit of its tenant's local ports was the largest single cost without any fault:
in the seconds after the wipe, the other five switches spent 510 ms a second on it, and 100 ms with the prefetch.

Refreshing a port lazily, at its lookup, would make an edit's cost constant. It was not built: the control thread looks ports up without their shard's lock, and a missed refresh is a wrong verdict.
One stream for each holder was not built either.

On 32 cores, three runs lost nothing, with a longest stall of 458 to 523 ms and full redundancy after 1.5 to 1.6 s.
The wipe with 44,000 ports now loses nothing, and all connections pass after 2.4 s, or 5.7 s with eight workers on one core. Six hosts with 50,000 VMs and 1,100 edits/s lose nothing either:
at 1db331f4 three runs of three passed on 32 cores, with a longest stall of 38, 35 and 34 ms.

## Waiting for a holder

On real machines, the only allowed packets that switches dropped were 253 same-host opens on two machines whose network had stalled for 3 to 30 s. Their queues had room.
A wait for an acknowledgement now lasts 10 s whether or not the holders answer. It cannot be longer, because a released packet must not outlive the other end's entry, whose shortest timeout is 30 s.
A stalled restore keeps its 2 s: it may last 10 minutes, and its datagrams would fill the queue that deferred handshakes need.

## Short of CPU

[The bug's record](bugs/limits-many-ports-input-starved.md) has the cause and the fix. These are all runs of `restore-many-ports` on two cores, of a machine with a load of 100 to 400.

| Build | Packets lost, of about 580,000 | Longest stall | Redundancy returns after |
| --- | --- | --- | --- |
| 8f9a9642 | 58,268 (the tester: 85,000 to 202,000) | 13.6 s | 32.8 s |
| with `WorkMeter` alone | 1, 8, 0, 0, 0 | 3.4 to 4.5 s in the three that I read | 4.8 to 5.5 s in those |
| 525d9113, whose control plane has priority | 1,228, 8,611, 7,753; minutes later 5 and 11 | 12 to 18 s; 4.4 and 4.7 s | 17 to 28 s; 5.4 and 5.8 s |
| that, without the priority | 1 | 3.9 s | 5.1 s |
| that, with the CPU clock also outside backlogs; with plans up to 1 s apart | 3; 4 | 4.2 s; 5.2 s | 5.9 s; 6.4 s |
| a later build that logged its drops | 1, 61 | 4.9 s, 9.0 s | 6.4 s, 10.3 s |
| d3497ef0 | 743, 8, 10 | 10.0, 6.8, 7.3 s | 10.6, 8.0, 9.2 s |
| 7f8a9b95 | 3, 2 | 4.2, 3.1 s | not read |
| that, with input owed only 30% of the background work's time | 2, 34,183 | 4.1, 17.4 s | not read; 33.5 s |

The five runs that lost over 700 had timeouts of held packets, and two an overflow. Three of them ran beside a profiler or another workload, but why they differ so much was not traced. The three variations gained nothing, and were dropped.

So the workload does not pass three times of three there. In the other runs no queue overflowed and nothing timed out. The log of drops shows two causes, in both of which a delay changed the right verdict:

- A handshake from just before the second wipe waited for its holders for over 0.5 s, and was then denied by the revocation at 15.5 s. Most runs lose only packets of that instant.
- A SYN waited for a restore for longer than the load takes to reuse its 5-tuple. The SYN-ACK for it then answers no recorded SYN, and is dropped as `no_connection`. The benchmark's guests do not retransmit.

Only shorter stalls would remove these. Of a switch's time during the restore, edits took a fifth, mostly to visit the tenant's ports, stream rounds 14%, replays 10% and plans 8%.

**Isolation.** The neighbours' forwarding p99 in ms beside one load of `heavy-tenants`, with both builds at once on two cores each. No neighbour lost a packet. The differences are within the machine's noise.

| Load | 8f9a9642 | With `WorkMeter` |
| --- | --- | --- |
| `syn_flood` | 11, 15, 15 | 12, 14, 13 |
| `group_rule_edits` | 11, 5, 8 | 5, 7, 11 |
| `inbound_flood` | 66, 53, 49 | 49, 74, 57 |

### The losses with 50,000 VMs

The workload of those runs was not kept. `restore-many-ports` with 50,000 VMs, 1,100 edits/s and no fault shows the same stalls and losses once CPU time is short:

| Cores | 8f9a9642 | With `WorkMeter` alone | Later builds |
| --- | --- | --- | --- |
| 4 | none lost | not run | none lost |
| 2 | 99,058, mostly `receive_overflow` | 2,332 and 2,041, with stalls of 10 s | 31,806; 24,371 with plans up to 1 s apart |

The first cause is the starved input. With that fixed, the sockets held under 400 kB, and the only unexpected drops were of handshakes that waited 10 s for holders, on reused 5-tuples. That matches the replays that 7664ceeb fixed, and the stalls of 5 to 10 s in [the first runs](zones.md#misses-beside-other-workloads); those kept no logs, so this is an inference.

What remains on two cores is a lack of CPU time. Each edit visits its tenant's 8,000 local ports, which took a quarter of a switch's time, and plans an eighth. The control plane's priority then left the switches 0.8 cores instead of 1.1.
