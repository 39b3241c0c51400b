# The replicated state and tenant isolation against release 0.1.0

Both were built and measured on a saturated machine. This entry records what an idle one showed, and what was changed as a result.
[docs/performance.md](../docs/performance.md) has the current figures.

## Switch CPU time in `baseline`

The switches took 10.4 cores in the first run, against 8.1 to 8.5 for 0.1.0. The guess was the tenant queues and the peer counters. Profiles of the same
mix on 48 hosts, on the busy machine, had 8,900 samples against 6,800:

| Part | More samples |
| --- | --- |
| the kernel, of which context switches 210 and `reuseport_select_sock` 100 | 610 |
| verdicts | 450 |
| the address and port indexes | up to 120 |
| peer counters | 90 |
| the rest, in dozens of functions | about 800 |

A switch wakes cold for a few packets, so each dependent pointer costs a cache and a TLB miss.

| Option | Result |
| --- | --- |
| **Trie nodes point straight to the descendants that have rules or branch** | Kept. `FindMatch` fell from 6.9% to 4.1% of the samples, for 136 bytes a node. |
| The heap on transparent huge pages | User time fell from 0.83 to 0.75 of kernel time in one run, about 4% of the whole. Not kept: a page fault could then compact memory on the forwarding thread. |

The switches then still took 9.9, 9.5 and 9.8 cores against 8.5, 8.3 and 8.1, with an enforcement p99 of 32, 23 and 26 ms against 23, 22 and 23.
[wake-ups.md](wake-ups.md#a-switch-that-wakes-cold) has what closed that gap. At `e8086a8`, before the shards, the workers and the wake-up prefetch, they took 7.5, 9.3 and 7.9 cores
against 7.9, 10.1 and 7.9, with a p99 of 18, 100 and 24 ms against 48, 306 and 24. The hypervisor withheld much CPU time during the second pair. Whole handshakes have a flat profile, with no function above 5%, and were left as they are.

## Restoring 2M entries

The 6 to 9 s were mostly waiting for a core. Stop-and-wait rounds were a wrong guess: for 1M entries the restoring switch used 1.5 to 1.7 s of CPU time on
the busy machine and a holder 0.19 s. A third of it was index lookups, and two in three of those find a duplicate.

| Option | Result |
| --- | --- |
| **Compare a record with the slot after the previous match first** | Kept. The idle machine restores 2M entries in 1.7 to 1.8 s. It has no run without the change. |
| Skip a holder whose version equals that of one already read | Not built. A push omits an entry that has changed again, so equal versions do not mean equal contents. |
| **Scan for peers to announce to only after entries from before the binding were restored** | Kept. The repeated scans were 12% of the profile, and find nothing after a plain wipe. |
| Allocate several pages per `fallocate` (13% of the profile); size the index in advance (10%) | Not tried. |

**The 1.2 s of 0.1.0 was not a whole restore.** It reported the end when its 1 s wait expired, with 0.65M, 0.71M and 1.07M of the 2M entries on a busy machine.
These runs wait until the switch is healthy and has at least 1,999,000 entries, without traffic. Two four-host clusters ran side by side, and the two
new builds alternated in one, while the load average fell from 69 to 46 on 32 cores:

| Build | Seconds, in order | CPU seconds of the wiped switch |
| --- | --- | --- |
| 0.1.0 | 3.44, 2.37, 2.11, 1.85, 1.92, 1.89, 1.29; median 1.92 | 2.08, 1.91, 1.63, 1.53, 1.66, 1.50, 1.28; median 1.63 |
| with the repeated scans | 3.16, 2.27, 2.21, 2.03, 1.80; median 2.21 | 2.11, 1.86, 1.84, 1.71, 1.51; median 1.84 |
| without them | 2.21, 2.12, 1.75, 1.86, 1.68; median 1.86 | 1.49, 1.62, 1.39, 1.49, 1.57; median 1.49 |

So it is level with 0.1.0 within the noise, though 0.1.0 has the fastest run. Seven earlier runs of each, at load averages of 62 to 81, had medians of 3.59 s for 0.1.0 and 3.01 s with the scans.

Three wipes of 2M entries lost 4 packets. With the load started after the kill, three lost none of 237,690. Of 16 plain kills with 5,000 entries,
one lost 3. So these are the packets that the killed process had read.

## The onset of a flood

One 24-fold flood gave its neighbour a p99 of 25 ms, with a median of 1 ms. The likely cause is what it put in the shared queue before it was
isolated: 1 ms of it takes 24 ms to forward. That backlog is now dropped, and counted as `receive_overflow`, once the tenant's own queue overflows.
Five runs of that case then gave 2.2 ms each, at 17 to 19 times the capacity. The miss was seen only once, so they do not prove the cause.

## A packet lost at a lease's expiry

With the four fault workloads sharing one machine, `faults-partitions` lost one allowed packet, and the other three passed. A longer cut-off lost one too, and
counted exactly one voided frame. Since the fast path had stopped adopting stamps, a cut-off receiver delivered under its own epoch's lease up to the last
microsecond. A frame that was voided then was judged again at that epoch, although its stamp was newer. It is now delivered under the stamp's lease, still
without adopting it. Both workloads then passed twice, and a test checks the frame's deadline.

## Superseded figures

`baseline` at `709a576`:

| Workload | Hosts | Enforcement on 100+ hosts, p50 / p99 / max ms | Acknowledgement p99, ms | Cores: control plane; switches |
| --- | --- | --- | --- | --- |
| `baseline` | 128 | 10 / 16 / 16, 12 / 23 / 24, 12 / 21 / 22 | 14, 17, 17 | 2.0 to 2.1; 8.2 to 8.4 |

`baseline` (128 hosts, 1.5M connections, 279,000 packets/s) in alternating runs with the [baseline commit](baseline.md):

| Measure | Baseline commit | Before the third backup |
| --- | --- | --- |
| enforcement on 100+ hosts, p50 / p99 / max ms | 18 / 34 / 38, 22 / 45 / 46, 18 / 36 / 45 | 12 / 22 / 23, 11 / 26 / 29, 11 / 21 / 25 |
| acknowledgement, p50 / p99 ms | 8.8 / 29, 12 / 36, 9.9 / 33 | 6.8 / 18, 6.8 / 18, 6.5 / 17 |
| forwarding, p50 / p99 ms | 0.4 / 3.8, 0.5 / 5.6, 0.4 / 4.6 | 2.3 / 4.6 in each run: **slower** at p50 |
| control-plane cores; switches' cores | 1.5; 11.3 to 11.6 | 1.9 (**more**); 8.1 to 8.2 |
| violations; lost packets | 0; 0 | 0; 0 |

The datapath at `846ea82`:

| Case | Epochwall | Null forwarder | Open vSwitch | Target |
| --- | --- | --- | --- | --- |
| small packets, 3 peers, Mpps (GSO bound 7.7, 7.6, 7.4) | 3.5, 4.8, 4.3 | 10.6, 7.6, 7.6 | 0.26 | 3; half the bound: **missed** in one run |
| mixed sizes, Mpps | 2.2, 2.1, 1.7 | 2.7, 3.1, 2.4 | 0.28 | 2: **missed** in one run |
| new connections (SYNs), millions/s | 0.87, 1.28, 1.41 | | 0.25 | 1: **missed** in one run |
| one-way latency at 1,000 packets/s, p50 us | 106, 111, 94; busy polling 49, 59, 47 | 86, 78, 74 | 41 | |
| at 100,000 packets/s | 328, 344, 344 | 311, 328, 311 | 25 | |
| one TCP stream through TUN ports, Gbit/s | 6.1, 5.4, 6.2 | | 1.9, without offload | |

On another machine at `709a576`, small packets gave 5.2, 4.3 and 4.3 Mpps, mixed sizes 1.9, 1.9 and 2.4, and new connections 0.86, 1.00 and 1.38 million/s.

Restarts at 20,000 packets/s, with one load shard, under `SCHED_RR` on a machine with a load average of 65 to 79. Without a restart, a run's
longest delay there was 2 to 55 ms.

| Event | Packets lost (0.1.0) | Longest delay in ms, median and range | Target |
| --- | --- | --- | --- |
| `node restart`, 250,000 entries; 16 runs, within 60 ms of the handover | 0 | 2.8; 2.1 to 5.0 | 5 |
| the same; 9 runs, whole | 0 (781 to 1,323) | 6.0; 2.8 to 46 | 5: **missed** |
| killed and started at once; 9 runs | 0 to 2 (376 to 629) | 52; 40 to 252 | 50: **missed** |
| wiped; 9 runs | 0 (586 to 947) | 50; 36 to 76 | 250 |
| 2M entries, 3 runs each: restarted, killed, wiped | 0, 0, 0 to 2 | medians 8.9, 260, 285 | |

In three runs at normal priority and a similar load, a `connect()` took a median of 0.60, 0.57 and 0.46 ms on one host, where it waits for two holders, and 0.37, 0.39
and 0.31 ms between two hosts. An IPv4 entry takes 101 bytes with its index (target 128), as does each of its three replicas.
Of that memory, 95% returns to the system when the entries expire.

| `build/benchmarks/pipeline_bench` and `store_bench` | Result | Target |
| --- | --- | --- |
| the pipeline at 50,000 connections; 250,000; 2M, Mpps | 10.8, 11.3, 10.9; 8.9, 7.0, 9.3; 6.3, 6.7, 7.1 | 12 at 50,000: **missed** |
| whole handshakes with their backups, millions/s | 0.91, 0.95, 0.89 | 1: **missed** |

A neighbour sends 10,000 packets/s while another tenant offers up to 13 times what the switch can read, as UDP, SYNs, denied packets, fragments or
60 KB packets. The neighbour lost no packet in 14 cases, run twice. Its median latency was at most 2.1 ms. Its p99 was under the target of 5 ms in 23 of the
28 runs, and **missed** it with 9 to 19 ms in 5. Other programs saturated the machine, so the switches and the neighbour ran under `SCHED_RR`.
At normal priority on that machine, all 24 cases lost no packet, with a p99 of 7 to 18 ms: **missed**.

### Throughput with one thread, at `e1b5144` and `846ea82`

| Case | Epochwall | Null forwarder | Open vSwitch | Target |
| --- | --- | --- | --- | --- |
| small packets to 3 peers, Mpps; the kernel's limit with GSO is 7.7, 7.6, 7.4 | 3.5 | 10.6, 7.6, 7.6 | 0.26 | 3: met; half of the limit: **missed** |
| mixed sizes, Mpps | 1.5 | 2.7, 3.1, 2.4 | 0.28 | 2: **missed** |
| 512 peers, Mpps without loss, offered in steps of 0.4 | 1.57, 1.18, 1.18 | 1.43, 1.56, 1.20 | 0.26 | 2x Open vSwitch: met; 85% of the null forwarder: **missed** in one run (76%) |
| new connections (SYNs), millions/s | 0.44 | | 0.25 | 1: **missed** |
| one TCP stream through TUN ports, Gbit/s | 5.3 | | 1.9, without offload | |

With 512 peers the core is fully busy from 0.1 Mpps on. Higher rates come from larger batches, which add latency. At a p99
near Open vSwitch's, the rate is 0.39 Mpps, or 1.5 times Open vSwitch's.

| One-way latency | Epochwall | Null forwarder | Open vSwitch |
| --- | --- | --- | --- |
| at 1,000 packets/s, p50 us | 139; 70 with busy polling | 86, 78, 74 | 41 |
| at 100,000 packets/s, p50 us | 360 | 311, 328, 311 | 25 |
| at 1.2 Mpps to 512 peers, p50 / p99 ms | 7.9 / 65, 8.4 / 84, 7.3 / 50 | 5.0 / 13, 6.0 / 16, 5.5 / 17 | p99 12, at 0.26 Mpps |

| A storm of 250,000 entries | Result | Target |
| --- | --- | --- |
| with sockets at 70% of the peak rate: p99.9 latency after the edit, divided by that before | 3.4x, 7.2x (29 ms), 1.0x; uniform 2.4x, 14x (50 ms), 0.9x | 2x: **missed** in two runs |
| the same at 30% of the peak rate | 1.1x, 0.6x, 1.6x; uniform 1.3x, 4.2x, 1.4x | |
| longest delay after an edit of 30,000 prefixes | 6.8, 7.3, 7.3 ms; before the edit 1.4, 3.9, 5.0 ms | no pause over 1 ms: **missed** |

### Enforcement on 63 machines

Three runs at `e5a402f` were 20, 24 and 13 ms above the network's floor at p50, with 80 switch cores. In runs between them, `66ecf24`
was 15, 28 and 17 ms above it with 76 to 80 cores, and the [baseline commit](baseline.md) 14 and 15 ms with 75. No gain is shown.

## The commits that were measured

| Figures in [earlier-figures.md](earlier-figures.md) | Commit |
| --- | --- |
| enforcement on 63 machines; at 1,000 edits/s; in batches | `f130fcc`; `3bc18ad`; `223b6e1` |
| failures and restarts on 63 machines | `6f32ce3` |
| the whole fleet | `9d0e080`, shortly before 0.1.0 |
| `baseline` | `6dda2b7` |
| `faults-outages`; the other fault workloads | `434cac4`; `767feb5` |
| `edit-bursts`, `fleet-500`, `fleet-1000`, OVN | `c4f0558` |
| `fleet-2000`, `edit-rate` | `709a576` |
| heavy tenants | `b4621c6` |
| datapath with sockets; those marked †; in memory | `518c4ce`; `cc34623`; `846ea82` |
| switch restarts, floods | `71f8e58` |

On a machine saturated by other jobs, 10,000 edits/s with no switches had an acknowledgement p99 of 1.9 and 6.9 s. At 9,000 edits/s beside
other jobs, `edit-rate` had an enforcement p99 of 2,916, 166 and 119 ms, and the first run acknowledged 7,700 edits a second.
