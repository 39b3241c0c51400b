# An edit's path, and making fan-out fast

## Roofline

An edit crosses these stages. Round trips are 0.05 ms on one machine and 2.4 ms between the test machines, and an etcd
commit takes about 4 ms.

| Stage | Floor on one machine | Floor between machines | Metric (`epochwall_..._seconds`) |
| --- | --- | --- | --- |
| client to controller, execution | 0.1 ms | 1.3 ms | `controller_queue_wait` |
| waiting for the write in flight | 0 | 0 | `controller_batch_wait` |
| etcd write | 4 ms | 6.4 ms beside the leader | `controller_etcd_write` |
| controller to relay | 0.1 ms | 1.3 ms | half of `replication_commit` |
| fan-out to a relay's 140 of 700 hosts | 140 x 15 us / threads | the same | `relay_fan_out`, up to the write |
| relay to switch, applying | 0.1 ms | 1.3 ms | `switch_update_apply` |
| total with four threads | 5 ms | 11 ms | |

The 15 us is the kernel's share of one small TCP send that wakes its receiver, from the profile below. Relays push an
epoch before it commits, so their acknowledgement is on the response's path but not on enforcement's.
`bench/edit_stages.py` prints these histograms for a running cluster.

Only fan-out grows with the fleet. `src/relay/fan_out_bench.cc` isolates it: a real replicator, one relay with the whole
fleet's policy, and 400 subscribers, over TLS. Tenants edit in proportion to their size, which is harsh: about half of
all edits touch 100 hosts or more, and 300 edits/s become about 20,000 updates/s on this one relay.

## Attempts

These were measured on a 32-core machine that was busy with other work (load average 10 to 20).

### 1. Handshakes: no switch ever connected

The first run failed outright: 400 switches starting together had not all loaded their policy after 60 s. The relay's one
thread was at 94% in TLS handshakes. The event loop interleaved them, so all finished late, after their clients' 400 ms
had run out, and each client started again. Tests in virtual time could not show this, since a handshake is free there.

| Change | 400 switches load their policy in |
| --- | --- |
| none | over 60 s |
| clients wait 1 s an attempt once they have tried every relay | over 10 s in 5 of 6 runs |
| and handshakes run on threads, 8 at a time in arrival order, skipping closed sockets | 2.6 s |
| and the authority's certificate is not sent with the node's | 2.5 s (within the noise) |

We had guessed that backing off would be enough. It lowers the offered load but keeps the collapse: what matters is that
the server finishes some handshakes instead of starting all. A handshake gives up its slot after 20 ms, so clients that
stall cannot hold up the rest.

Each handshake first had a thread of its own. They now share the API server's mechanism, a pool that never waits for a
client, so silent clients cost no thread; the order and the slots are unchanged.

The backoff was also a bug. It counted refused connections, so after a short outage of the relays a switch spent a second
on each unreachable one before it tried the one that worked; the simulator found lost leases. A switch now tries another
relay every 400 ms regardless, and only avoids replacing an unanswered link that is less than 2 s old.

### 2. The cost of one update

At 300 edits/s the relay used 0.85 of a core, about 40 us an update: 47% in the kernel (half of that waking receivers),
16% in OpenSSL, and 10% in `Replica::AppendDeltas`, which looked up each of a switch's 40 scopes in a node-based map only
to find it unchanged. At that utilization, queueing dominated the latency. Three alternating runs of each:

| Version | p50, ms | p99, ms | Relay cores |
| --- | --- | --- | --- |
| before | 14.6, 16.2, 12.0 | 37, 38, 31 | 0.88, 0.87, 0.86 |
| a flat table of each scope's last change | 7.7, 11.5, 10.8 | 40, 37, 29 | 0.74, 0.78, 0.80 |
| and writes on four threads | 4.9, 3.3, 3.3 | 21, 22, 9 | 0.98, 0.90, 0.92 |

The threads are a fork and join around the writes of one `Poll`, with the loop's thread taking part. That keeps the relay
core and every link single-threaded. Giving each thread its own event loop and share of the links would also spread the
reads, but it puts two hand-overs on every renewal. The threads cost about 20% more CPU.

### 3. Reading: the relay fell behind its controller

At 3,000 and 10,000 edits/s, edits were still undelivered a second after the run, and a restart storm once raised the
median to 690 ms. No function stood out in the profile. The cause was that one asynchronous read returns one TLS record,
so the relay read one controller message per turn of its loop, and a turn with 160 updates takes milliseconds. The busier
it was, the less it read, which is the opposite of batching. A link now drains the records that have already arrived, up
to 256 KiB a turn. With that change alone, 10,000 edits/s gave p50 22 ms and p99 58 ms.

### 4. Bursts

Coalescing needs no timer, because an update is built when it is sent (see `relay-streams.md`). Left alone, it would use
every core in a burst, on the relays and on the switches. Two token buckets bound it: a scope fans out 100 times a second
after a burst of 12, and a relay sends 40,000 updates a second. The first is what protects neighbours. These values are
from the arithmetic above and were not swept.

### 5. What remains

A relay of 100 switches at 300 edits/s spends 48% of its time in the kernel, 8% in glibc's allocator and 5% on choosing and building updates.
Sends are about a third of it and renewals a fifth. Overlapping the building with the sends could save at most 0.3 ms of a wide edit, and was not built.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| jemalloc, preloaded into `fan_out_bench` (`fleet`), so its switches have it too | relay cores | 0.33, 0.30, 0.34 | 0.28, 0.29, 0.27 |
| | until the last switch, p50 ms | 2.4, 1.9, 2.1 | 2.0, 1.9, 1.8 |
| | p99 ms | 17, 3.9, 9.7 | 7.3, 8.4, 4.2 |
| jemalloc, and a record's rows skipped when it is parsed | cores of one relay at 7,000 edits/s, one run | 0.63 | 0.57 |

In the whole system at 300 edits/s a relay's CPU time did not change measurably.

## On an idle machine

Three alternating runs on 32 idle vCPUs, of commit 7ea45a8 (attempt 1 only) and of beff870 (all of them, and with the
relay acknowledging before its fan-out). Each figure is the p99, in ms, from `Replicator::Append` until the last of the
relay's switches has an edit that touches 100 hosts or more.

| Load | Before | After | Relay cores after |
| --- | --- | --- | --- |
| 300 edits/s | 14.9, 13.3, 18.0 | 6.1, 6.5, 6.6 | 0.5 |
| 3,000 edits/s | fell behind | 16.1, 19.3, 16.7 | 1.1 to 1.4 |
| 10,000 edits/s | fell behind | 17.2, 18.0, 19.4 | 1.4 to 1.5 |
| 300, and 3,000 from the largest tenant: all edits | 227, 146, 89 | 13.3, 14.1, 14.0 | 0.8 to 0.9 |
| the same: the other tenants' edits | 223, 137, 81 | 9.3, 8.7, 7.3 | |
| 300, while 400 more switches start with no policy | 46, 37, 23 | 11.4, 14.4, 19.7 | 1.2 to 1.4 |

At 300 edits/s the median is 2.3 ms, against a floor of 0.7 ms for the widest edit. A start of 400 switches at once
finishes in under 2 s, but it still doubles or triples the p99 of the others' edits while it lasts.

## Where the bottleneck went

The whole system on that machine: `fleet-500.json` for 16 s without its events and faults, three runs, mean times in ms.

| Stage | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| request waits for its turn | 0.6 | 0.8 | 1.0 |
| batch waits for the previous write | 1.5 | 3.1 | 2.4 |
| etcd write | 12.2 | 21.4 | 18.4 |
| relay majority acknowledges | 3.5 | 6.0 | 5.5 |
| relay has it to update built | 0.5 | 0.9 | 0.7 |
| submit to last old-verdict packet, 100+ hosts: p50 / maximum of 46 | 43 / 104 | 62 / 150 | 56 / 170 |

Fan-out is no longer the largest stage. The etcd write is three to five times its idle 4 ms, and the last old-verdict
packet comes another 23 ms after the median response. The switches and simulated hosts used 18 of the 32 vCPUs, so our
guess is that both are waits for a processor or the shared disk; we did not confirm it. The control plane used 1.5 to 1.7
cores. `switch_update_apply` cannot help here: an update that is applied in the call that received it counts as zero.
