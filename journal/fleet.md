# Runs on real machines

Every run, in order. The machines are virtual, share their hosts with others, and tunnel their network through their own
CPUs (round trip 2 to 3 ms, MTU 1,500). Times are ms as p50 / p99 / max; "wide" is enforcement on 100+ hosts.

| Run | Fleet | Wide | Acknowledgement | Lost outside faults | Finding |
| --- | --- | --- | --- | --- | --- |
| 1 | 256 hosts, 8 on each 2-core machine, 60 s | 72 / 10,500 / 16,227 | 22 / 47 / 78 | 1.9M | the hot host's machine was overloaded: 1.1M socket overflows |
| 2 | the same without a hot host, 30 s | 53 / 1,162 / 1,162 | 12 / 22 / 29 | 55 | machines 93% busy: switches 37%, the network's tunnel 28%, VMs 17% |
| 3 | 4-core machines, the hot host alone, 30 s | 25 / 49 / 49 | 14 / 36 / 54 | 0 | passed |
| 4 | the same with `machines-faults.json`, 100 s | 20 / 1,895 / 2,411 | 14 / 6,857 / 9,433 | 0 | passed; losing the active controller's machine cost 1.2 to 1.3 s, all three 9.4 s |
| 5 | 2,000 hosts on 250 4-core machines | | | | set-up overran the start time |
| 6 | the same, 40 s | 47 / 134 / 1,612 | 17 / 42 / 62 | 504,074 | see below |
| 7 | with each VM pair capped, 300 s (`c651f11`) | 43 / 156 / 26,675 | 16 / 48 / 86 | 9,657 | [blocked entries expired](blocked-entries.md); one starved machine |
| 8 | `machines-2000-faults.json`, 70 s (`991d0f3`) | 48 / 254 / 428 | 27 / 270 / 387 | 453 | one machine's interface dropped 466 |
| 9 | as run 7, after the fix (`c597a59`) | 48 / 7,358 / 10,499 | 18 / 42 / 75 | 94,636 | three starved machines |

No run passed a denied packet or delivered into another tenant.

## Where packets were lost

I first guessed that two cores would carry 20,000 packets/s with room to spare, from 5 us a datagram. A scattered packet costs
about 80 us in all on these machines, with wake-ups and the tunnel, hence four cores.

In run 6 the loss lay between a few pairs of machines, each carrying one of the busiest VM pairs: up to 40,000 packets/s of
1,300 bytes. One sender's switch forwarded 1.88M packets and the receiver's saw 1.63M, with no such drop counted in either switch or
kernel. That is past what the network carries, so the workload got a cap for each pair, with the totals unchanged.

In run 9 the losses of three machines add up to 94,740, against 94,636 in all. Only those three had interface drops
(18,100, 3,098 and 987), and their hypervisors stole 373, 136 and 170 s of CPU time. That points at the machines, but the
drop counts are lower than the loss, and the switches counted 1,232 packets dropped for an expired lease and 4,685 refused
opens, in or out of fault windows. So it is not shown that the system is clean at this size. A run that replaces
starved machines first is the next step.

## The edit path

| Stage, mean ms | Run 1 | Run 3 | Run 6 | Run 7 |
| --- | --- | --- | --- | --- |
| waiting for an etcd write to start | 5.6 | 2.3 | 0.5 | 0.5 |
| the etcd write | 8.9 | 4.8 | 8.9 | 6.8 |
| the relays' majority | 3.6 | 2.1 | 4.1 | 3.3 |
| fan-out | 0.5 | 0.6 | 0.2 | 0.2 |

Runs 1 and 3 led to pipelined etcd writes, keeping etcd's leader beside the active controller, and sending clients straight
to it ([etcd-commit-path.md](etcd-commit-path.md)). The first removed the wait. The other two have no figure of their own here,
because the machines changed between runs.

A narrow edit takes 19 ms and a wide one 43 to 48, although fan-out takes 0.2. The difference is the slowest of several
hundred machines: in run 6 hosts on a few machines were the slowest in most edits above 70 ms. Giving a switch a core or
a scheduling priority of its own was not tried.

## Against the baseline

`baseline.json` on one machine, alternating, wide edits. The first pair ran on a contended host.

| Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `2a33c10` | 30.1 / 82.0 / 87.3 | 18.9 / 35.4 / 62.0 | 14.7 / 37.6 / 46.1 |
| `4c0cdb0` | 30.9 / 86.2 / 103.2 | 18.5 / 31.5 / 34.0 | 15.9 / 27.7 / 29.5 |

The ranges overlap, so no gain is shown on one machine, where there is no round trip to save.
