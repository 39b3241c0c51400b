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

## Between a verdict and its send

A switch already [read an edit before it judged old packets](slowest-host.md#one-machine-the-switch-is-preempted). Two windows remained, each some tens of microseconds of every pass:

- **After the verdict.** The `DeliveryGuard` reads the clock just before each system call anyway. It now also voids a send that starts over 3 ms after its pass was scheduled. Those frames wait for one turn of the loop, twice at most.
  If that turn applies an update, they are judged again from their delivery records. Only a rule's denial drops one, and the epoch's report waits for them.
- **At the return from `epoll_wait`,** which is where a kernel without preemption deschedules a thread. The clock is first read after it, so it shows nothing. A pass now follows one `epoll_wait` on the control links' set.

With the control plane at nice -10, and about 70 edits a mode on 20 to 60 hosts; after the commit:

| Mode | Denies | Allows |
| --- | --- | --- |
| without | 1.5 / 4.6 / 11 | 1.0 / 2.6 / 16 |
| **both** | 1.4 / 3.0 / 4.9 | 1.0 / 1.9 / 3.2 |
| without, and slices of 0.3 ms for the switches | 1.9 / 7.0 / 14 | 1.2 / 4.5 / 7.4 |
| both, and those slices | 2.4 / 4.8 / 12 | 1.0 / 4.3 / 6.2 |

In two earlier runs, denies had 1.8 / 6.4 / 28 and 1.3 / 11 / 20 without, against 0.9 / 6.1 / 18 and 0.7 / 9.1 / 13. A third pair, without the nice value, showed no gain: 1.0 / 28 / 81 against 3.4 / 18 / 81. These are few hosts for a rare event, so
a count is better evidence: in 100 s the switches dropped 39 denied frames that they would have sent, 16 of them 20 to 93 ms after their verdicts. The two parts were not measured apart.
The switches took 0.925 ±0.010 cores without and 0.921 ±0.009 with both, in 75 alternating windows of one run. Workers with threads of their own do not defer.

**Not kept: short slices.** They looked better in the two earlier runs, with maxima of 6 to 11 ms, and worse in this one. A switch would also preempt a network process more often, which [once overflowed its ring](fleet.md#scheduling-priorities).

**Not built: a real-time thread in the switch** that takes the update. A switch that does not run sends nothing, so only the sends after its return matter, and the checks above cover those without privileges or another wake-up for each control message.

## The network's queues

Control links and their datagrams have DSCP CS5 and `SO_PRIORITY` 6. A write of over 16 KiB has neither, so that a snapshot cannot starve tenants' packets.

A cluster of four hosts ran in a namespace whose interface had `tbf` at 100 Mbit/s above `pfifo_fast`, with a UDP flood that kept about 25 ms in the queue. From the commit to a switch's read, in three alternating runs:

| | p50 | p90 |
| --- | --- | --- |
| unmarked | 29, 34, 29 | 69, 55, 44 |
| marked | 1.4, 1.3, 1.3 | 33, 23, 18 |

This kernel has no `fq` or `fq_codel`. etcd's own connections and the API's are not marked. **It cannot help on the benchmark's virtual machines:** their TUN device never stops its queue, so packets wait in its ring, behind the qdisc.

## Beside 0.4.0

Three alternating runs of 50 s, with 74 edits on 20 to 60 of 167 hosts and etcd on tmpfs. The new build also has other changes, among them a coalescing interval of 4 ms and a delivery record for every frame. All six passed.

| | db2537ce | With these changes |
| --- | --- | --- |
| the last old packet, p50 | 4.7, 5.6, 4.7 | 3.2, 4.3, 4.6 |
| p90 | 8.3, 11.0, 10.9 | 7.5, 8.0, 7.4 |
| maximum | 12, 29, 55 | 17, 36, 19 |
| forwarding p99 | 5.6, 6.1, 7.7 | 8.2, 9.2, 13.3 |
| switches' cores | 0.89, 0.90, 0.94 | 0.89, 0.93, 1.01 |

The maximum shows no gain at this size. Forwarding's p99 is higher, and **the control plane's weight is one cause.** In two pairs of separate runs, nice -10 took it from 11 and 6.7 ms to 13 and 15,
and the switches' cores from 0.87 and 0.82 to 0.94. Alternating within one run, with about 65 edits a mode:

| Nice value | The last old packet | Switches' cores, ±0.013 |
| --- | --- | --- |
| 0 | 6.4 / 16 / 83 | 0.851 |
| -5 | 4.3 / 11 / 40 | 0.875 |
| **-10** | 4.2 / 8.3 / 42 | 0.884 |

So where they share saturated cores, edits gain at the expense of packets. The weight stays, because the edit's time is the main job's.

## The etcd write: missed

On 70 real machines the median host's last old packet was at 10.6 ms: 2.6 until the write starts, 4.9 in it, and 4.0 from there to the median leaf. Nothing here shortens the write.

| Option | Finding |
| --- | --- |
| priority | The controllers' main threads there waited 4 to 15 us for a core. |
| fewer wake-ups of idle vCPUs | With three members on three local cores and tmpfs, a write takes 0.97, 1.21 and 1.18 ms, and 0.90 each time while spinning idle threads keep the vCPUs awake. From the write's return to a relay's read, with the controller's two hops, takes 0.14 to 0.18. |
| more pipelining | An edit waits 0.4 ms for the previous write. [A shorter gap](etcd-commit-path.md#the-write-at-300-editss) gained 0.3 and repeated four times as many writes. |
| moving the active controller | Its machine had 11% stolen, and the standbys' 2 and 6%. The fastest 5% of its writes took up to 3.2 ms and the median 4.6, so a quiet machine could gain about 1.4. Not built: it needs the controllers to exchange their steal times, and each move stops edits. |
| holding the affected packets from the proposal until the commit | Only this reaches 8 ms, at about 6. Not built: it needs a model, a new message through relays and leaves, and a second classifier for a policy that may never commit. Holding the whole tenant instead would delay its other packets at every edit. |

So the round trip of 1.2 ms, a sync of 0.5 to 1.1 and etcd's own 0.9 explain the fastest writes, and the hypervisor's delays probably the rest.
