# Wake-ups, and the order of edits and packets

On the fleet a switch handles a few thousand packets a second, wakes 1,800 times a second, and shares 4 cores with seven others.
All figures here are from a 32-vCPU virtual machine with a load average of 20 to 60, so only CPU time and alternating runs count.

## Where the time goes

At 2,500 packets/s a packet cost the switch 52 us of CPU, and the null forwarder 46. In the switch's profile:

| Share | Work |
| --- | --- |
| 33% | `finish_task_switch`: going idle and coming back, in a virtual machine |
| 13% | waking the next process, from `sendmmsg` |
| 22% | the rest of `sendmmsg` |
| 6% | `recvmmsg` |
| 2% | Asio's `epoll_ctl` |
| 20% | all of user space, with no function of the datapath above 2% |

The guess was that system calls were the waste. With warm caches `epoll_ctl` takes 0.4 us, an empty `recvmmsg` 0.5, an empty
`epoll_wait` 0.2 and a clock read 0.035, and the timer was rearmed 60 times in 3,100 passes. Removing all of them would save a few percent
and need an event loop of our own, so they stayed [until later](#a-switch-that-wakes-cold). The roofline is the wake-up, and the lever is to have fewer.

## Coalescing

Like a NIC's adaptive interrupt moderation, a switch that would wake more than twice per interval takes its sockets out of the
epoll set and reads them once per interval. Leaving them in would not do: Asio's registration wakes the thread for each datagram
even with no operation pending. The relay's link stays in the set, so an edit never waits.

CPU us per packet, and the median one-way latency through two switches, in four alternating runs:

| Interval | 1,000 packets/s | 2,500 packets/s | Latency, ms | 100,000 packets/s | Latency, ms |
| --- | --- | --- | --- | --- | --- |
| off | 72-83 | 39-71 | 0.15-0.20 | 6.0-9.6 | 0.12-0.14, once 2.8 |
| 0.2 ms | 74-89 | 47-67 | 0.16-0.20 | 3.8-4.6 | 0.34-0.46 |
| 2 ms | 74-86 | 23-38 | 1.3-1.4 | 1.4-1.8 | 2.4-3.0 |

The default is 0.2 ms: it halves the cost of a busy switch, and does not engage below 10,000 wake-ups a second. One TCP stream
through TUN ports carried 4.4 to 4.5 Gbit/s with it, and 4.4 to 4.8 without. A machine with more switches than cores gets 2 ms.
Deriving the interval from the thread's run-queue delay was considered and not built: that delay misses time stolen by a hypervisor,
and latency would depend on the neighbours.

## Edits first

A switch that was descheduled finds both a backlog and an edit. Handlers ran in the order in which their descriptors had become
ready, so the backlog passed under the old rules, and the whole delay counted toward the edit's enforcement. Now a readable socket only
posts a pass, which runs after the other ready handlers. That costs another `epoll_wait` if any of them ran.

The fleet's traffic mix scaled to 32 hosts, with the whole cluster on 8 cores, about 110 edits of 25 or more hosts in 12 s, and three
alternating runs, none with a loss:

| Switch | Switches' cores | Deny p50, ms | Deny p99, ms | Forwarding p50 / p99, ms |
| --- | --- | --- | --- | --- |
| before | 3.3, 2.8, 3.3 | 16.5, 18.2, 15.3 | 38, 30, 32 | 0.5-0.6 / 6.7-9.2 |
| edits first, no coalescing | 3.5, 3.1, 3.2 | 10.7, 14.6, 13.1 | 25, 48, 22 | 0.4-0.8 / 7.2-11 |
| and 1 ms | 3.1, 3.0, 2.9 | 10.7, 13.3, 11.1 | 27, 36, 29 | 0.9-1.0 / 4.1-5.1 |
| and 2 ms | 2.2, 2.0, 2.3 | 12.8, 10.5, 8.4 | 25, 20, 32 | 2.3-2.6 / 4.6-5.6 |

The first row's switch also lacks the faster retransmission on control links, which should not matter on loopback. The
acknowledgements alone had a p99 of 17 to 38 ms, so the tails show nothing. A higher scheduling priority was not tried here: see
[fleet.md](fleet.md).

## A switch that wakes cold

Replicated state and tenant queues had made the switches [14 to 21% more costly](release-comparison.md#switch-cpu-time-in-baseline) than 0.1.0's, and the
goal for the fleet's load was half of their CPU time. The regression is removed. The half is **missed**.

**Method.** Separate runs on a shared machine differ by 30%. So each cluster ran two to five variants of the switch at once, assigned by host number, and each
switch's CPU time was divided by its own in a calibration run of the same seed. That resolves about 1%. The loads were `baseline` for 10 s, and
*fleet*: `machines-60` scaled to 160 hosts, with its 300 packets/s a host and 140 edits/s. The load average was 35 to 110.

### The floor

A switch under *fleet* takes 35 ms a second:

| Cause of the wake-up | Per second | CPU us each | Share |
| --- | --- | --- | --- |
| frames from VMs | 238 | 70 | 48% |
| packets from the tunnel | 178 | 61 | 31% |
| an update or a grant from the relay | 29 | 126 | 10% |
| a peer message: pushes, acknowledgements, counts | 39 | 57 | 6% |
| a timer that sends peer messages | 7 | 126 | 3% |
| a timer that renews the lease | 3.5 | 127 | 1% |
| any other timer | 8 | 52 | 1% |

The guess was that renewals, reports and pushes were the waste. All traffic besides packets is a fifth, so their intervals, on which
failover and the guarantees rest, were left alone. Reports already travel with renewals unless an edit is awaited. The 126 us also bound
the mean time from reading an update to enforcing it.

A process that only sleeps for 2.5 ms takes 20 to 25 us a wake-up there. The kernel takes another 13 us or so to send a datagram and to receive it. For 500 wake-ups
and 600 datagrams that is 18 to 20 ms a second: more than half, with no work in user space.

User space was 60% of the profile, spread over some 70 first accesses of 0.5 us each. In a test program, 140 such sleepers each followed 64 pointers after waking:

| The 64 cache lines are | us |
| --- | --- |
| on 64 pages | 26 |
| on one huge page | 15 |
| on 8 pages | 11 |
| on 64 pages, and prefetched together first | 3.3 |

### Each change by itself

| Change | `baseline` | *fleet* | |
| --- | --- | --- | --- |
| **An event loop on epoll, and streams on OpenSSL, without Asio** | -5% | -8% with the next row | Kept. A poll had taken about 3 `epoll_wait` and 2 `timerfd_settime` calls; a wake-up now takes 1, and at most 1. |
| **Fewer dependent misses**, listed below | -3.5% | | Kept. Measured only together. |
| **Prefetch what every wake-up reads** | | -6.6% | Kept, for a switch with one worker. The prefetches themselves take 3 us. |
| also the program's page table | | 0 to -2% | Not kept. |
| also the C library's code and data; five more objects | | -0.2%; -0.3% | Not kept. |
| the heap on huge pages; the table's segment too | -3%; -5% | -4.5%; -3.7% | Not kept: 3 MB more, over the idle target, and a single malloc arena. |
| hot functions linked next to each other | | -1% | Not kept. |
| link-time optimization | +4% | | Unreliable: fewer processes shared this variant's code in the caches. |
| jemalloc | +1% | | |
| each switch pinned to a core | +2% | 0% | |
| no address randomization | -1% | -3% | Not acceptable in a firewall. |
| `SCHED_BATCH` | | -10% | Not kept: a switch could no longer preempt another process to apply an edit. |
| coalescing for 5 ms instead of 2 | | -26% | Left to the operator. With a third of the switches set so, forwarding went from 0.3 / 4 ms to 1.0 / 9 (p50 / p99). |

The second row's parts, with their shares of the `baseline` profile before and after:

| Part | Before | After |
| --- | --- | --- |
| a known connection's packet needs no address lookup | 1.2% | 0.2% |
| the egress search prefetches the ingress search's trie nodes | 5.1% | 4.2% |
| peers' packets are counted while the index buckets load | 3.6% | 3.0% |
| the send queue's tables are as small as the batch | 1.0% | 0.4% |
| an edit refreshes only its own tenant's ports | 0.5% | 0.1% |
| a holder finds a replica by hashing | 0.6% | 0.3% |
| peer messages have a socket only around a backlog. The saturated machine had many, so an idle one should gain more. | 1.9% | 1.5% |

Asio could not stay as an inner loop: it exposes neither its epoll descriptor nor whether it has handlers queued.

### What remains

- On 63 real machines the switches took 78 cores at `3bc18ad`, which has these changes and the shards, against 80 at `e5a402f`. The runs did not alternate, but they do not confirm the 14% measured here.
- `faults-partitions` takes 5% more switch CPU time than with 0.1.0 on an idle machine, and 16% more on an overloaded one. About 3% of that profile is packets that wait
  for a lease and are judged again after each grant or edit.

## The floor of a fleet at rest

The goal for `fleet-2000` was 7 cores and 40 GiB for its switches, against 15 and 66. Nothing was changed for it, for these reasons. The figures are of that workload scaled to 200 hosts.

**CPU.** A switch takes 8.3 ms a second, and wakes 55 to 100 times. Two traced switches had these causes:

| Cause | Share of the wake-ups |
| --- | --- |
| packets, and replicas' pushes and acknowledgements | about 70% |
| renewals, grants and updates | 17% |
| a timer without output: the sweeper, the segment's check, retransmissions that were not needed | 7% |

The storage thread adds 4 wake-ups a second, and 3% of the time. At 25 us for a bare wake-up and 13 for a datagram, 2,000 such switches need 5 to 7 cores with no work in user space, so the goal is about the floor.
Aligning the timers and flushing the cache once a second would save about 6%. The rest needs fewer pushes or renewals, whose intervals the guarantees fix.

**Memory.** The benchmark adds up resident sizes. Of a switch's 28 MiB, 20 are the program and its libraries, which all switches share; its proportional size was 7.6 MiB. So about 39 of the 66 GiB are the same pages, counted 2,000 times.

A large tenant did cost more than it had to. A compaction of the policy cache builds a second copy of it on the storage thread, whose arena glibc kept:

| With 64,000 ports, and after 10,000 more | Anonymous memory, MiB |
| --- | --- |
| before | 51, 62 |
| **failed:** a fixed `M_MMAP_THRESHOLD` | 56, 71 |
| `malloc_trim` after a large compaction | 33, 36 |

That is a gain over this release's earlier builds only. In `bench/port_burst.py` such a switch has 55 to 57 MiB resident, and had 58 with 0.3.0.

## fleet-2000 beside 0.3.0

Three alternating runs of 7e6f8972 and 98ee69a1 on an idle machine of 32 vCPUs. [The manual](../docs/performance.md#control-plane) has the other figures.

| | 0.3.0 | 98ee69a1 |
| --- | --- | --- |
| time that the vCPUs waited for their host, s | 350, 134, 27 | 297, 9, 36 |
| acknowledgement p99, ms | 110, 40, 15 | 42, 16, 44 |
| forwarding p50 / p99 / max, ms | 0.9 / 98 / 1,201; 0.5 / 66 / 788; 0.6 / 61 / 856 | 1.8 / 123 / 2,004; 1.0 / 66 / 962; 1.4 / 98 / 1,195 |
| relays' cores | 1.55, 1.48, 1.47 | 1.88, 1.65, 1.77 |

The switches take 16% more CPU time than 0.3.0's. That was not profiled. With their hosts they use 21 of the 24 vCPUs that the workload leaves them, and the tail of a wide edit was
[a preempted switch](slowest-host.md#one-machine-the-switch-is-preempted) when it was last traced. So the target of 25 ms depends on that of 7 cores.

My filter of the output was too long, and cut off the enforcement times of five runs. The first of 98ee69a1 had p50 16, p99 99 and a maximum of 115 ms on 100+ hosts.

**That run failed.** It lost 14 packets outside its faults, and the example was of a short connection. No logs were kept. Its slowest packet took 2,004 ms, and both a keeper and a wait for a restore give up after 2 s,
so a restart that was too slow would explain it. That is a guess.
