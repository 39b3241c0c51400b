# The edit rate of one sequencer thread, and one tenant's effect on the others

## The limit

etcd is not the limit: a probe wrote 10,000 records of 1 KB a second in 200 group commits, with p99 14 ms. Edits execute in
one order on one thread, so 10,000 a second leaves that thread 100 us for each. All runs below shared 32 cores with other
work at load averages of 30 to 200, so they show where the time goes rather than the best rate.

## What was found

1. **A link sends one TLS record, 16 KiB, for each turn of the event loop.** With 16 edits a turn the sequencer produced
   more than that, and the relays fell behind: the mean time to a relay majority was 58 to 186 ms. With 4 edits a turn it
   is 4 to 21 ms under the same overload.
2. **glibc's allocator took over a quarter of the thread** (`malloc` 21%, `free` 8%). jemalloc takes 8%. The end-to-end gain
   was smaller than the machine's noise.
3. **Pipelining at high rates only cost CPU:** 595 writes for each 10,000 edits, 368 of them repeated in the run. Adding
   40 ns a byte to the gap between writes made that 375 and 57, and cut etcd's CPU time by 27%.
4. **A TLS handshake cost the server 4.9 ms,** 63% of it in P-384 key exchange, which the machine's OpenSSL configuration
   ranks first. Any delay made clients open more connections, which delayed everyone on the HTTP thread. With X25519 first
   it costs 0.8 ms.

The profile is now flat: the catalog 44%, the etcd call 10%, the relays' copy of the policy and its broadcast 11%,
forwarding and responses 10%. The highest sustained rate on the shared machine was about 5,900 edits/s. The next step would
be to move the etcd calls and the replicator to a second thread, which is worth at most a third.

## From 6,600 to 10,000 edits/s

**The roofline.** An edit must be executed, hashed and applied to the relays' copy in one order. Alone, with warm caches, the
catalog takes 20 to 38 us (`catalog_bench` with jemalloc), which would allow about 25,000 a second. In the daemon the thread
took 130 to 160 us on a machine whose hyperthreads were all busy. The profile at 6,000 edits/s: the catalog 43%, of which
searching one B-tree of all rows was 13% of the thread; starting etcd calls 10%; the replicator 11%; checkpoints 5%.

A second limit was arithmetic. During a checkpoint a write of 256 KiB of log carried 512 KiB of rows, and the gap of 40 ns a byte
then allowed only 7,600 edits/s.

"Thread time" is the sequencer thread's CPU time for each edit, with `edit_load_bench --rate 10000 --projects 200` for 7 s on a
shared machine, in three alternating pairs. The rows were measured at different times, so compare only within a row.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| expiring rows in a queue for each project; projects kept parsed | `catalog_bench`, a rule, us | 42, 53, 39 | 38, 38, 31 |
| | the same, an address | 23, 33, 22 | 25, 21, 22 |
| etcd calls started on their own thread, without Abseil's deadlock detection; half the checkpoint bytes; 30 ns a byte | thread time | 79, 87, 82 | 75, 81, 77 |
| relay links on their own thread; touched member pages split to 16 | thread time | 75, 78, 70 | 72, 72, 63 |
| keys found by hash; a record's rows freed while they are in the cache | thread time | 65, 62, 67 | 62, 55, 65 |
| **failed:** 12 requests a turn instead of 4 | thread time | 75, 81, 77 | 76, 77, 81 |
| **failed:** transparent huge pages in jemalloc | thread time | 72, 72, 63 | 70, 64, 66, and standbys 15% worse |

Changes in one row were not measured apart. Each is small; the profile was flat throughout. The last kept row matters more
after a minute, when keys start to expire: its two costs were then 14% of the thread.

`edit-rate.json` (10,075 edits/s offered, 128 hosts) on an otherwise idle machine of 32 vCPUs, alternating:

| | Acknowledged a second | Acknowledgement p50 | p99 | Enforcement on 100+ hosts, p99 |
| --- | --- | --- | --- | --- |
| before | 6,600, 6,690, 5,860 | 4.4 to 6.4 s | 13 to 17 s | 7.6 to 11.3 s |
| up to the etcd thread (not alternated) | 5,800 on a contended host, 7,700 | | | |
| after | all | 22, 78, 31 ms | 159, 271, 196 ms | 292, 303, 314 ms |

The thread is saturated at that rate, so there is no margin. The controller's copy of the relays' policy (7%) and the checkpoint
scan (6%) are the largest parts outside the catalog; moving either needs locks around state that queries read.

## From 85 to 60 us an edit

The machine was slower for these runs than for those above: the same code now acknowledged 7,100 to 8,500 edits/s. Its kernel
is booted with `sched_vcpu_pack=15`, and with a fifth to a third of the vCPUs idle each busy thread still waited for one for 20 to 40% of the time.

**The roofline.** The ordered work is the catalog, 25 to 47 us in `catalog_bench`, and 3 us for the hash chain: 20,000 to 35,000
edits/s. The thread took 85 to 92 us. Its profile: the catalog 53%, the relays' copy of the policy 10%, routing, queuing and responses 12%,
etcd calls with their copies and checkpoints 9%. The HTTP thread took 55 us for each edit and the benchmark's client 75, both mostly in the kernel
and OpenSSL, so past about 13,000 edits/s the client is the limit whatever the sequencer does.

Each row adds one change to the row above. These are single runs in sequence, of `edit-rate.json` at 7,000 edits/s with a fiftieth of its
packets; the HTTP thread's time stayed within 4% in all of them.

| Change | Thread time, us | Note |
| --- | --- | --- |
| none | 91.8 | |
| resources in a hash table, member pages by group, unique indexes hashed | 91.7 | No gain with 5,000 ports. See below. |
| large batches applied to the relays' copy on a worker thread | 82.9 | Queries wait for the worker, so nothing needs a lock. |
| one copy of a broadcast; gRPC calls and requests freed, and responses counted, on other threads | 77.3 | Not measured apart. |
| small requests parsed and hashed on the HTTP thread | 67.4 to 59.5, with all packets | It costs that thread 5 us. |
| **failed again:** transparent huge pages | 96, 111 to 103, 91, on a busy machine | Page faults fell from 0.4 to 0.03 an edit; the ratio to the HTTP thread did not move. |

I expected most from the hash tables, since B-tree searches were 22% of `catalog_bench`. With its 80,000 ports a rule took 47, 41 and 52 us
before, 45, 42 and 40 with the rows hashed, and 41, 44 and 41 with the indexes too; an address took 28, 28 and 30, then 26, 25 and 29, then 27, 28 and 26.
That is about a tenth and within the noise, so the searches' cache misses probably moved rather than went. A hash table also pauses when it grows.

`edit-rate.json` unchanged, in the order run. Another cluster used about two cores during some or all of these runs.

| Version | Thread time, us | Acknowledged a second | Acknowledgement p99, ms | Enforcement on 100+ hosts, p50 / p99 ms |
| --- | --- | --- | --- | --- |
| after, beside a soak test of another cluster | 66 | 5,249 | 18,257 | 6,802 / 11,616 |
| before | 85 | 7,110 | 11,113 | 3,471 / 5,536 |
| after | 60 | all | 339 | 117 / 375 |
| before | 85 | 8,252 | 5,524 | 2,060 / 3,030 |
| after; 2.8% of the CPU time stolen | 62 | 8,600 | 3,916 | 1,618 / 2,678 |
| before | 85 | 8,450 | 4,589 | 1,817 / 2,680 |
| after | 59 | all | 227 | 52 / 257 |
| after, offering 9,000 (idle time 8 to 10%, against 20% above) | 62 | 7,696, all, all | 4,706, 73, 83 | 710 / 2,916, 41 / 166, 38 / 119 |

**The target is still missed, and the limit has moved.** The sequencer, the HTTP thread and the client each run for 60 to 68% of
the time and wait for a vCPU for another 20 to 26%. The client has 512 connections, so it offers 10,000 edits/s only while an edit takes
under 51 ms. The controller alone held one for 31 to 43: 7 to 11 in the queue, 4 for a write to start, 9 to 13 in etcd and 4 to 6 for the relays.
Any stall therefore leaves a backlog in the client that drains slowly. More connections would hide that, and would be another workload.

Without switches (`control_plane.py throughput`) both versions carry 10,000 edits/s on the idle machine, with p99 15 ms before and 20 after. In two
more pairs, while other jobs took the load average from 15 to over 54, p99 was 0.8 and 4.7 s before and 1.9 and 6.9 s after, each later run on a
busier machine than the one before. Those show no gain, and cannot exclude that the additional thread costs something when cores are scarce.

Later, with no other job on the machine, the same controller acknowledged all 10,075 edits/s in three runs at `709a576`: enforcement p99 33, 98 and 66 ms, and
acknowledgement p99 27, 82 and 42 ms. The second run had 3% stolen. No change caused that: the machine was idle, and also faster at the datapath's unchanged paths. So the target holds only with spare cores.

Not built: a second HTTP thread, and smaller checkpoint chunks at high rates. Chunks are half of each write, but halving them lengthens the log that a start replays.

## Neighbours

Projects are served in turn by request size, and only 256 KiB of executed edits may wait for etcd, so a backlog stays in the
fair queue where a neighbour overtakes it. What a burst still costs others is larger and slower writes.
`bench/control_plane.py neighbours`, 300 edits/s from 50 projects, load average 40 to 50, three runs:

| Beside | p50 | p99 |
| --- | --- | --- |
| nothing | 9.9, 10.2, 10.8 ms | 26, 24, 32 ms |
| one project at 3,000 edits/s | 15.2, 16.2, 26.7 ms | 66, 42, 81 ms |
| 900 connections that stall in a request | 10.5, 11.0, 15.3 ms | 26, 28, 40 ms |

In the first and third runs the burst itself had p99 above 600 ms, because the controller did not get enough CPU time.

### A stall of 300 ms

With `hostile-tenant.json` the neighbours' p99 was 295 ms during the burst. The suspects were an etcd election or compaction, a
rehash and the growth of the descriptor table. etcd's log showed no election, and every slow edit was in the burst's first
0.35 s. The client's own submissions were up to 131 ms late too. The burst opened over 300 connections, because its idle ones
had timed out; each handshake ran on the one HTTP thread, and each delay made the client open more.

Handshakes now run on four threads. The loop waits for input and lends the socket to the pool for one non-blocking step, so a
silent client holds no thread and no TLS buffer. Binding Asio's asynchronous handshake to the pool's executor is shorter, but
leaves operations in one loop that refer to the other after it is destroyed. The benchmark's client uses the same pool, or it
would charge the hostile tenant's handshakes to the neighbours.

The first version stalled for 140 ms when 9,000 silent connections closed at once, because each woke the pool to find the end
of its stream. The loop now checks that itself. The descriptor table is also sized at start-up; that was not measured apart.

Neighbours' acknowledgement p99 in ms, on an otherwise idle machine:

| | Steady | Beside 3,000 edits/s | Beside 9,000 slow connections |
| --- | --- | --- | --- |
| before | 9 | 295 | 28 |
| handshake pool, and the changes above up to the etcd thread | 8.5 | 17.9 | 7.7 |
| all changes | 7.5, 7.9, 8.1 | 9.2, 10.2, 12.7 | 12.7, 7.8, 7.9 |

Handshakes are served in order of arrival, since the project is unknown until they end. A neighbour that needs a new connection
still waits behind a flood of them.

## After large requests moved to a thread pool

`edit_load_bench --rate 10000 --seconds 8 --projects 200`, alternating with 0.1.0 at load average 65 to 78. The sequencer's thread used 48, 49 and 50 us
an edit, against 40, 50 and 45. Every edit was acknowledged, but neither version kept pace on that machine: p99 2.6, 3.0 and 3.8 s against 1.4, 5.9 and 3.5 s,
with the thread waiting 2 to 4 s for a core.
