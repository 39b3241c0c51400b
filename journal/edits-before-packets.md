# Edits before packets: the scheduler and the network's queues

## Problem

The tail of a wide edit is [a thread that waits for a core](slowest-host.md), or [a machine's full network queue](edit-phases.md#what-stands-in-the-way). Less CPU time did not move it.

**Method.** `fleet-2000` scaled to the same load for each core: 167 hosts on two cores, with a third for the control plane, a tenth of the connections, and two edits a second on 10 to 60 hosts.
The mode changed every 1.5 s within a run, so all modes saw the same neighbours. Builds saturated the machine's other cores and its disk. Times are ms, as p50 / p90 / maximum.
*After the commit* is from the return of etcd's write to the last packet with the old verdict, which leaves out the disk's stalls.

## A coalescing switch slept through an edit

[The first design](wake-ups.md#coalescing) kept the relay's link in the epoll set. The later event loop slept in `clock_nanosleep` instead, so an edit waited for half of the interval at the median host, and all of it at the last.
The loop now has a second epoll set, with only the control links and its wake event, and sleeps in `epoll_pwait2` on that. A turn makes as many system calls as before.
`EventLoopTest.OnlyPriorityInputAndPostsEndACoalescingWait` fails without it.

## The control plane's weight

An edit passes some twenty threads of etcd, a controller and a relay. Each had the weight of one switch, and each wake-up could queue behind dozens of them. Earlier trials of priorities
[changed the switches and the VMs](fleet.md#scheduling-priorities), not these. In the first run, 250 hosts had three cores, and the control plane's fourth was shared with builds. About 25 edits a mode:

| Mode | etcd's write returns | The last relay reads | The last switch has applied | The last old packet |
| --- | --- | --- | --- | --- |
| default | 5.1 / 15 / 108 | 8.0 / 35 / 142 | 16 / 76 / 216 | 8.4 / 62 / 185 |
| control plane: slices of 0.3 ms | 4.2 / 11 / 37 | 6.9 / 19 / 61 | 15 / 78 / 127 | 9.8 / 53 / 86 |
| switches: slices of 0.3 ms | 4.9 / 12 / 13 | 8.9 / 33 / 75 | 14 / 89 / 133 | 11 / 80 / 103 |
| **control plane: nice -10** | 3.8 / 8.8 / 66 | 4.3 / 11 / 68 | 14 / 31 / 106 | 4.4 / 14 / 70 |
| control plane: `SCHED_FIFO` | 3.0 / 15 / 94 | 3.3 / 15 / 95 | 32 / 148 / 233 | 7.4 / 17 / 92 |

Three of those maxima are the client's own wait for a core. With a quiet core for the control plane, nice -10 took the denies after the commit from 1.0 / 28 / 81 to 1.8 / 6.4 / 28, and the last relay's maximum from 274 to 23.

Nice -10 is kept. It is a weight of nine, so nothing starves. `SCHED_FIFO` delayed the switches, and only looks good in the last column because it delayed the probes too; a tenant's edits could also have stopped the machine with it.
Each daemon leads a session, so it sets its autogroup's value as well. The threads for large requests and for handshakes return to 0.

## The network's queues

Control links and their datagrams have DSCP CS5 and `SO_PRIORITY` 6. A write of over 16 KiB has neither, so that a snapshot cannot starve tenants' packets.

A cluster of four hosts ran in a namespace whose interface had `tbf` at 100 Mbit/s above `pfifo_fast`, with a UDP flood that kept about 25 ms in the queue. From the commit to a switch's read, in three alternating runs:

| | p50 | p90 |
| --- | --- | --- |
| unmarked | 29, 34, 29 | 69, 55, 44 |
| marked | 1.4, 1.3, 1.3 | 33, 23, 18 |

This kernel has no `fq` or `fq_codel`. etcd's own connections and the API's are not marked. **It cannot help on the benchmark's virtual machines:** their TUN device never stops its queue, so packets wait in its ring, behind the qdisc.
