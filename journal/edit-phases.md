# Where an edit's time goes

## The question

On real machines the median host enforces a wide deny after about 11 ms, and the last one several times later. In which phase does that tail arise, and are the
machines busy or waiting until then? One machine cannot answer: its 2,000 switches share 32 cores with the control plane, and it has no network.

## Method

With `EPOCHWALL_TRACE_DIRECTORY`, every daemon records when each epoch passes it. `bench/machine_recorder.py` samples each machine's clock offset and scheduler counters, and
`bench/edit_phases.py` merges both with the benchmark's report ([the steps](../docs/benchmark.md#the-phases-of-an-edit)). Debug log lines would have been simpler, but each wakes the
switch's logging thread, and wake-ups are most of what a switch costs.

The first table is of **all 2,000 hosts, but not the full load**: `machines-60.json` for 60 s, with a quarter of the connections (5M), an eighth of the packets (0.6M a second) and
all the edits (303 a second). The full load needs 255 machines, and the machine time that was left could pay for that or for the region, not both.
[The last full run](fleet-0.4.0.md#run-3-machines-2000-full-at-9ba95f2a) has no trace, and its ends are in the last rows here.

63 machines of 6 vCPUs had 32 hosts and a leaf each; three controllers with etcd and three relays had 4 vCPUs each. MTU 1,500. The code is 05e66285 with the trace. The hypervisors stole a median
of **19%** of the host machines' time, 50 to 58% on five, and 24% on the active controller's. No machine was chosen or replaced. The run **failed**: no denied packet passed, of 835,178,
but 5,393 of 186,436 lost packets were not proved lost in the underlay, and 38 leases lapsed.

## The table: 2,000 hosts

179 denies on 100+ hosts. Times are ms since the submission, as **the typical edit / the slowest 1%**. Clock error is about 0.7 ms, and up to 38 on the most starved machine.

| Phase | Limit | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- |
| the sequencer reads the request | 0.6 | | | 2.2 / 34 | |
| its record is sealed | 0.6 | | | 2.3 / 34 | |
| the etcd write starts | 0.6 | | | 2.9 / 47 | |
| the etcd write returns | 2.3 | | | 8.4 / 81 | |
| a relay reads it | 2.9 | 9.7 / 87 | | 10.7 / 88 | |
| a leaf reads it | 3.6 | 13.2 / 90 | 30 / 104 | 180 / 2,274 | 147 / 2,237 |
| a switch reads it | 3.6 | 14.3 / 91 | 36 / 109 | 250 / 3,051 | 209 / 2,999 |
| the switch has applied it | 3.6 | 14.6 / 91 | 37 / 109 | 250 / 3,152 | 210 / 3,107 |
| **the last packet with the old verdict** | 3.6 | 12.4 / 89 | 26 / 101 | **173 / 1,206** | 142 / 1,179 |
| a bare datagram from the benchmark's machine | | 3.4 / 8.1 | | 114 / 1,153 | |
| at full load: the last such packet | | 11.5 / 26 | | 139 / 1,273 | |
| at full load: the bare datagram | | 5.7 / 9.7 | | 87 / 655 | |

The last old packet precedes the application. Probes are 1 ms or 5% apart, a starved machine sends them late too, and a switch without a lease stops passing them before it has the edit.

**The limit** counts five one-way trips (client to controller, etcd's leader to a follower and back, controller to relay, relay to host) and one `fdatasync`. The shortest round trips in the run
were 1.2 ms among the control plane and 1.4 to the median host, and the faster follower's sync took 0.54. That gives 3.6 ms for machines that are never starved. Under this load, the last trip
is the bare datagram's:

| | Limit with the loaded last trip | Measured | Ratio |
| --- | --- | --- | --- |
| the median host of the typical edit | 2.9 + 3.4 = 6.3 | 12.4 | 2.0 |
| the last host of the typical edit | 2.9 + 114 = 117 | 173 | 1.5 |
| the last host of the slowest 1% | 2.9 + 1,153 = 1,156 | 1,206 | 1.04 |

### Up to the 90%

The typical edit reaches nine hosts in ten after 36.8 ms. These are differences of medians.

| Activity | ms | Share | Measured as |
| --- | --- | --- | --- |
| computing the edit | 0.6 | 2% | 0.1 in the sequencer, and 0.5 from a switch's read to its application |
| on disk | 0.5 | 1% | etcd's `wal_fsync` on the faster follower; the leader's 1.1 runs beside it |
| sending | 3.1 | 8% | the five shortest one-way trips |
| waiting for the previous etcd write | 0.6 | 2% | sealed to started |
| waiting for threads of the control plane: TLS, etcd's goroutines, the tunnel | 6.1 | 17% | the rest until the median relay's read |
| waiting to get into a host's machine | 19.6 | 53% | the relay's read to the leaf's, less the trip. It includes the relay's fan-out. |
| waiting for a core there | 6.3 | 17% | the leaf's read to the switch's |

Over the whole run the host machines computed for 17% of their time, spent 30% in the kernel, mostly sending and switching threads, 0% on disk, were idle for 32% and had 21% stolen.
A switch's thread waited for a core 3.4 times as long as it ran, although a third of the time was idle: the hypervisor had descheduled the vCPU on which it was queued.

### Why the last were last

**A slower machine.** All had the same work, and no fault was injected. Five of the 63 were last in 140 of the 179 edits, and they are exactly the five with half of their time stolen.

| Machines | Last in | Stolen | A switch's wait for a core, ms | Leaf reads the typical edit, ms | Interface drops | TCP retransmissions |
| --- | --- | --- | --- | --- | --- | --- |
| each of those five | 18 to 50 edits | 50 to 58% | 1.2 to 2.3 | 41 to 67 | 3,900 to 27,000 | 8,500 to 19,500 |
| the median | none | 19% | 0.22 | 14 | 0 | 119 |
| each of the six with up to 3% stolen | | 1 to 3% | | 12, and all its switches have applied it 1 ms later | 0 | |

The slowest 1% of the *median* host is another cause: 81 of its 89 ms are in the active controller's machine, which had 24% stolen, while a standby's had 1%.

## Copies without the delay

The last host of the typical edit was 56 ms above its limit. That is about the 50 ms for which a link waited before it [repeated bytes in datagrams](slow-machines.md), and on these machines TCP was always
behind a loss or a small window. Now a relay sends the first copy at once, if the link has had overdue bytes in the last 2 s. The copy counts among the three or nine, so a link that stays slow carries no more bytes.

On one machine, one of 15 switches had a round trip of 200 ms and 5% loss in each direction. 103 denies a run, alternately with and without the change in the relay; the floor is 100 ms.

| | p50 ms | p99 | Maximum |
| --- | --- | --- | --- |
| after 50 ms | 102, 102, 102 | 173, 173, 172 | 174, 174, 174 |
| at once | 101, 101, 101 | 163, 132, 103 | 172, 171, 105 |

An edit now waits only if both TCP's segment and the copy are lost. This link has a constant delay, so it shows the gain after a loss, and not that of a closed window.

## The second table

Do early copies bring the last host to its limit on real machines, and does replication's congestion control keep the starved ones' leases? The same run was repeated once at e9fa479d, on new machines.
The hypervisors stole a median of 16%, 61% from the worst machine, and again 24% from the active controller's.

**It passed.** No denied packet passed, no lease lapsed, and all 31,758 lost packets were proved lost in the underlay.

| Phase | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- |
| the sequencer reads the request | | | 2.4 / 13 | |
| the etcd write starts | | | 3.1 / 17 | |
| the etcd write returns | | | 10.2 / 38 | |
| a relay reads it | 11.6 / 41 | | 12.8 / 42 | |
| a leaf reads it | 14.2 / 46 | 23 / 58 | 64 / 833 | 37 / 807 |
| a switch reads it | 15.5 / 47 | 25 / 76 | 92 / 1,100 | 67 / 1,073 |
| the switch has applied it | 15.7 / 48 | 26 / 76 | 93 / 1,100 | 68 / 1,073 |
| **the last packet with the old verdict** | 13.8 / 45 | 20 / 57 | **66 / 1,033** | 45 / 1,011 |
| a bare datagram | 2.7 / 8.1 | | 51 / 408 | |

| Against the limit with the loaded last trip | First run | Second run |
| --- | --- | --- |
| the median host of the typical edit | 2.0 times | 2.4 times |
| the last host of the typical edit | 56 ms above it, or 1.5 times | 12 ms above it, or 1.2 times |
| the last host of the slowest 1% | 1.04 times | **2.5 times** |

Up to the 90%, the 25.6 ms were 0.6 computing, 0.7 on disk, 3.6 sending, and 20.7 waiting: 7.8 for the control plane's threads, 10.3 to get into a machine and 2.6 for a core there, by rounded medians.
The host machines' shares were as before. The five that were last in 128 edits had 38 to 61% stolen.

The typical edit moved as predicted. But these are single runs on different machines, of which the second set was less starved: the floor itself halved. So neither that gain nor the pass is proved to come from the changes.
The slowest 1% is two edits. One machine had delays of 0.8 s before its leaf, which the datagram nearest to the submission did not see, and another between its leaf and its switches.

The recorder had a fault in both runs: after a timeout it took each reply for that to a later request, which shifted up to three machines' clocks, by as much as 0.5 s. Correcting the extracted times
with each machine's best exchange moves no figure of the switches' rows by more than 4%. The rows of packets come from the benchmark's own clocks.

## What stands in the way

- **The tail is the slowest machine's own network queue.** The edit is there before the leaf reads it, and a bare datagram waits almost as long. Repeating the work does not help: the leaf
  already takes [the first of two relays](hedging.md), and [copies in datagrams](slow-machines.md) pass TCP's retransmissions. Both share that queue. Nor can the work move, because only that host
  judges its same-host packets. What is left is to give such a machine less to do, which is [the switch's CPU time for each packet](wake-ups.md#the-floor).
- **The median host waits for threads, not for work.** Of etcd's 5.5 ms, 1.7 are the round trip and the sync. [No setting moves the rest](etcd-commit-path.md#the-write-at-300-editss), so halving the
  median needs the write off the edit's path.
- **The active controller stays on a starved machine.** It is replaced only when it stops.
