# The etcd write on an edit's path

## The problem

An edit cannot reach a switch before etcd has it, so the commit is the largest stage of the headline latency, and etcd is
the largest consumer of the control plane's CPU budget of 3 cores. The floor is one commit: 3.5 ms on one machine through
gRPC with mutual TLS. All figures are for 300 edits/s with Poisson arrivals on a shared 32-core machine.

## Pipelining

With one write outstanding, an edit first waits for the previous commit. A probe with no controller, at load average 4,
suggested that this matters little:

| Writes outstanding | Edit p50 | Edit p99 | etcd cores |
| --- | --- | --- | --- |
| 1 | 4.8, 5.2, 6.3 ms | 8.4, 9.0, 11.0 ms | 2.0, 2.0, 2.2 |
| 2 | 4.0, 4.8, 4.7 ms | 7.4, 9.6, 10.4 ms | 2.2, 2.4, 2.5 |

So the first version had none. That was the wrong machine to decide on. Across machines 2.4 ms apart a commit took 8.9 ms,
and the wait before it averaged 5.6 ms. There the commit is mostly round trips, which overlap freely.

Now up to four writes are outstanding, each expecting the previous one's head. etcd runs every call on its own goroutine,
so a write sometimes overtakes its predecessor, fails its comparison and is repeated. A gap of 2 ms keeps that to 0.6% of
the writes at load average 30, and 3 to 4% on a saturated machine. `bench/control_plane.py latency`, alternating, at load
average 40 to 50:

| Writes outstanding | Mean wait | Mean write | Acknowledgement p50 | p99 | etcd cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.6, 3.5, 3.4 ms | 5.8, 5.7, 5.7 ms | 12.4, 12.1, 11.5 ms | 27, 27, 26 ms | 1.0 |
| 4 | 0.8, 0.7, 1.0 ms | 7.8, 7.1, 9.8 ms | 11.3, 10.2, 13.4 ms | 34, 29, 36 ms | 1.2 |

On one saturated machine the wait only moves into the write, and p99 is worse. Pipelining stays because deployments have
a network between the members and cores to spare. `LogOptions::max_outstanding_writes = 1` gives the serial design.

**Failed:** widening the gap by 0.5 ms after each overtaking, with slow decay. Repeated writes fell from 42-68 to 14-19 in
10 s, but the mean wait doubled and p99 did not improve (44, 38, 36, 56 ms against 42, 32, 36, 40 ms). Removed.

Two more round trips were removed without a measurement on one machine, where they cost nothing: etcd's leadership follows
the active controller's machine, and a forwarded response names the active controller.

## etcd's CPU time

Three members spent 2.2 cores on 200 writes/s, 11 ms a write. A profile showed 56% of it in the kernel, mostly in context
switches: futex wake-ups and the Go monitor thread's short sleeps. `fdatasync` was under a tenth. Two runs each, one write
outstanding:

| Setting | etcd cores | Note |
| --- | --- | --- |
| default (32 threads) | 2.17, 2.02 | |
| `GOMAXPROCS=4` | 2.11, 2.06 | |
| `GOMAXPROCS=2` | 1.79, 1.85 | |
| `GOMAXPROCS=1` | 1.49, 1.50 | p99 at 10,000 edits/s 19-24 ms, against 16-18 with 2 |
| 2, and `GOGC=400` | 1.87, 1.78 | no gain |
| 2, and `--backend-batch-interval=500ms` | 1.85, 1.73 | no gain per write |
| 2, and 0.5 ms of timer slack | 1.45, 1.55 | kept |
| 2, and 2 ms of timer slack | 1.36, 1.37 | write p50 up to 0.7 ms worse |

With pipelining, two threads turned out too few. In three alternating pairs on a saturated machine, six threads gave p99 37,
38 and 34 ms against 38, 55 and 44 ms, for 0.1 core more. The limit is now six.

## The client

gRPC has no option for the source address, and a channel made from a connected socket cannot use TLS. The socket mutator
hook worked ([since replaced](#binding-grpcs-source-address)), at the price of declaring one internal structure. A call cost about 1 ms of CPU, mostly thread wake-ups.

## On real machines

Three machines of 8 vCPUs, each with an etcd member, a controller and a relay, and a client on a fourth; round trip 2 to 2.5 ms,
`fdatasync` 1.1 to 1.8 ms; `edit_load_bench` at 300 edits/s, no switches. The floor of an acknowledgement is three round trips
(client, etcd's majority, the relays' majority) and one sync: about 8 ms. Measured: p50 11.2 and p99 16.3 ms, of which 0.45
waiting for a write, 5.9 in it and 2.0 for the relays. The three roles use 2.1 cores in all: etcd 1.4, the controllers 0.5.

The controller's settings were switched every 2 s within one run, so they share the machines' noise:

| Setting | p50 / p99 ms |
| --- | --- |
| gap between writes 3 ms (2 outstanding), 2 ms (4), 1 ms (8), 0.5 ms (8) | 12.4 / 18.3, 11.9 / 18.0, 11.4 / 17.6, 10.7 / 16.8 |
| the same with 3, 2 and 1.2 ms, in another run | 10.7 / 16.3, 10.2 / 14.9, 10.4 / 15.8 |
| during a checkpoint, chunks of 16, 4 and 1 KiB | 12.2 / 23.9, 11.4 / 19.3, 11.0 / 18.1 |
| 3,000 edits/s during a checkpoint: 40, 20 and 10 ns a byte | 14.3 / 29, 14.8 / 26, 14.7 / 34 |
| 8,000 edits/s, the same | 62 / 316, 38 / 279, 28 / 126 |

A checkpoint was the one clear cause of the tail, and chunks are now 4 KiB; at 1 KiB a fleet's checkpoint would be 150,000 keys.
The gap stays at 2 ms. A shorter one gains at most 1 ms, and at 0.5 ms with no gap by size, 3,000 edits/s repeated 13,221 of
23,000 writes and had p99 65 ms.

etcd's settings need a restart, which may move the active controller to a slower machine. One run of 20 s each, during a
checkpoint, with 24,000 to 72,000 keys:

| Setting | p50 / p99 ms | Backend commits a second |
| --- | --- | --- |
| as shipped | 11.6 / 18.3, 11.0 / 16.8 | 16, 42 |
| no compaction | 13.2 / 19.7 | 9 |
| and `--backend-batch-interval=500ms` | 11.3 / 16.3 | 2 |
| and 50 us of timer slack | 10.9 / 19.0 | 2 |
| or `GOGC=400` | 10.4 / 15.8 | 2 |

The guess was that compaction, which commits the backend after every 200 keys, sets the tail. It does multiply the commits, but
no setting differs from the others by more than the runs do. At 10,000 edits/s the longer interval made each commit 40 ms. None
was kept.

## What makes the tail on one machine

The control plane alone (`control_plane.py latency`) acknowledges with p50 4.7 and p99 6.5 to 12 ms. Beside 128 switches and their hosts,
with a fiftieth of `baseline.json`'s packets and half of the vCPUs idle, it takes 8 and 24 to 28. Every stage grows: the etcd write from 3.1 to 6 ms and the
relays' majority from 0.5 to 1.6. The threads then wait for a vCPU for about half as long as they run, and an edit passes through
some twenty of them. So the tail is mostly this machine's scheduler ([controller-throughput.md](controller-throughput.md#from-85-to-60-us-an-edit)).

To find what else contributes, 3,442 writes were matched with etcd's `fdatasync` calls and garbage collections, on a busy machine:

| Writes that | Count | p50 / p99 ms | The others |
| --- | --- | --- | --- |
| overlapped a sync of over 3 ms | 791 | 9.9 / 43 | 5.5 / 14 |
| overlapped a commit of etcd's backend | 887 | 7.7 / 33 | 5.7 / 20 |
| carried a checkpoint chunk | 1,644 | 6.6 / 28 | 5.6 / 21 |
| ended after a write was repeated | 82 | 15 / 36 | 6.0 / 23 |

A slow write overlaps more of everything, so these overstate each cause. Three changes were tried beside the switches, alternating. **None was kept.**

| Change | Acknowledgement p99 before, ms | After | Why not |
| --- | --- | --- | --- |
| a write that overtakes its predecessors applies them too, in nested transactions (`bde2b94`) | 76, 26, 26 | 28, 24, 27 | Repeated writes fell from 6 to 29 a run to 0 or 1, but they follow a stall rather than cause it. It cost etcd about 0.1 core. |
| `--backend-batch-interval=500ms` | 28, 24, 27 | 24, 19, 157 | Perhaps 4 ms; the last run met a stall. Without switches 7.1, 7.3, 6.9 against 6.5, 12, 7.1. Its one run of `edit-rate.json` acknowledged only 9,552 a second. |
| starting small etcd calls on the sequencer's thread, which saves a wake-up | 28, 24 | 25, 32 | No gain. |

CPU time at 300 edits/s did not move either. It is etcd 1.2 to 1.6 cores, the controllers 0.5 and a relay 0.2, and etcd's is about 6 to 8 ms for each write
whatever its size. Only fewer writes would lower it, and they would lengthen the wait for one.

## Removing a round trip

Three designs were considered and not built.

| Design | Would save | Why not |
| --- | --- | --- |
| send a record to the relays while etcd writes it, and acknowledge when both have it | 2 ms of the acknowledgement only | A relay's head must then cover records that may never commit. If the controllers and etcd fail at that moment, no switch can satisfy a lease, and traffic stops although the relays are up. |
| acknowledge once etcd and the local relay have it | the same | If that machine and the other controllers fail, the remaining relays grant leases below an acknowledged deny, which breaks P3. |
| let switches enforce a record before etcd has it | 5 ms of enforcement | A deposed controller's deny would drop connections that every committed epoch allows. Preventing that takes ballots in the relays and a sync on them, which is the same round trip again. |

## Binding gRPC's source address

Partitions between nodes on one machine, and firewalls, tell nodes apart by their source address. gRPC 1.51 has no option for it.

| Option | Outcome |
| --- | --- |
| Connect the socket here, and pass it to gRPC | `CreateInsecureChannelFromFd` has no TLS, and does not reconnect. |
| A local proxy that binds | Not built. It adds a hop to every commit. |
| `SetSocketMutator`, with its argument's layout declared here | In 0.1.0. It pinned the build to one gRPC version. |
| **HTTP/2 from nghttp2, without gRPC's library** | Kept. At first rejected because deadlines, keepalives and reconnection must be written here; they take about 30 lines. |

The replacement also uses one thread instead of two. `edit_load_bench --rate 300 --seconds 8` on a local cluster, in
alternating runs, on 32 cores with a load average above 70, which makes the latencies too noisy to rank:

| Client | CPU seconds of the three controllers, start included | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| gRPC 1.51 | 4.35, 3.92, 4.04 | 10.2, 14.5, 8.8 | 32, 41, 25 |
| nghttp2 | 3.22, 3.15, 3.27 | 8.7, 9.4, 9.2 | 29, 40, 44 |

## Across a delayed network

On 63 machines the write took 6.5 ms at 300 edits/s and 10.9 at 3,000. Loopback shows neither, and this kernel has no netem. So
`bench/control_plane.py --delayed` joins network namespaces through TUN devices, 2.3 ms apart, with 300 Mbit/s for each sender. Its first
version gave writes of 6.1 and 13.6 ms, and acknowledgements of 12.8 / 27 and 44 / 129 ms (p50 / p99).

### Where the time goes

| Suspect | Finding |
| --- | --- |
| the controller is not beside etcd's leader | It is, from about 5 s after a takeover on. |
| the client stays on a standby | The benchmark's clients and the CLI follow `X-Epochwall-Active-Url`. |
| an edit waits for the previous write | 0.5 ms on average |
| BBR's pacing | The real members' streams were paced at 0.75 and 5 Gbit/s. |
| bytes | At 3,000 edits/s the leader's machine sent 175 to 200 Mbit/s. Each record left it seven times: to two members, three relays and two standbys, which read from the leader. Checkpoint chunks came on top. |

A packet capture on the leader's machine, read for a handful of writes at 150 edits/s, shows no single wait: 0.4 to 0.7 ms from
the request to the leader's append, 3.0 to 3.5 for the round trip with the follower's sync, 0.7 to 1 until the response, and 0.3 until the
record leaves for the relays. Each step is a few wake-ups of threads. With etcd on tmpfs the write takes 4.4 ms, and the relays' plain round trip 3.1.

### Fewer bytes

The machine's load average was 60 to 200, and single runs differed by a factor of three. So the versions in a row ran **at the same time**, with etcd on
tmpfs, for 8 s at 3,000 edits/s. Compare only within a row.

| Change | Mbit/s from the leader's machine | Mean write, ms | Acknowledgement p50, ms |
| --- | --- | --- | --- |
| Zstandard level 1 for log entries and chunks | 175, 200, 182 to 111, 116, 115 | 7.2, 8.5, 8.9 to 5.7, 6.2, 6.5 | 23, 28, 36 to 19, 21, 22 |
| that, standbys read their own machine's member, and policy checkpoints | 174, 200, 183 to 93, 99, 96 | 12.7, 11.5, 10.5 to 8.6, 6.8, 6.3 | 62, 70, 96 to 55, 39, 45 |
| then Zstandard for messages to the relays | 95, 102, 100 to 57, 64, 63 | 5.4, 6.5, 5.8 to 5.5, 5.6, 5.5 | 14, 22, 20 to 18, 16, 17 |

The p99 was 63 to 375 ms in all of these, with the controller's threads waiting for cores, so they say nothing about the target of 30.

Compression first ran on the sequencer's thread. Together with the second checkpoint scan, that raised the thread's time from 83 to 108 us an edit, and
in one run at 6,000 edits/s the client fell 60 s behind and gave up. It now runs on the threads that send.

### The write at 300 edits/s

Three simultaneous runs of 6 s for each row, again on tmpfs.

| Change | Mean write, ms | Outcome |
| --- | --- | --- |
| the first two rows above; also no wait for the gRPC status, and no read of the new head | 4.47, 5.10, 5.48 to 4.40, 4.63, 5.06 | kept: 14 segments a write instead of 17 |
| 50 us of timer slack | 4.37, 4.45, 4.69 to 4.50, 4.43, 4.91 | **failed.** I expected Go's 3 us sleep before it steals a goroutine to cost 0.5 ms at each step. |
| `GOGC=400` | the same, to 4.48, 4.40, 4.59 | **failed** |
| a gap of 1 ms, eight writes outstanding | the same, to 4.58, 4.55, 4.91 | **not kept:** the p50 gains 0.2 to 0.3 ms from the shorter wait, but over four times as many writes are repeated, and on disk the write took 2 to 6 ms longer. |
| `GOMAXPROCS=2` instead of 4 | 4.40, 4.63, 5.06 to 4.37, 4.85, 5.17 | **failed** |
| `GOMAXPROCS=1`, with 50 us of slack | the same, to 4.69, 5.30, 5.84 | **failed** |
| `--backend-batch-interval=1s`, on a busy disk | 7.2, 10.9, 14.8 to 7.4, 11.6, 13.9 | **failed** |

So the write at the usual rate is still about 2 ms above its floor, and no setting of etcd moves it. What is left is inside etcd.
