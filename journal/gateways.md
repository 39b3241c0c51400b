# Gateways

## The problem

Connections with the outside must keep all four promises, and survive the loss of any gateway. So the VM's own switch translates and tracks, and
a gateway has no entries. [docs/gateways.md](../docs/gateways.md) describes the behaviour.

## What a gateway holds

The first design gave gateways one "edge scope" with only the assignments and their ports' hosts. They would load a tenant's rules only when one of
its hosts was cut off. It was dropped before it was built, for four reasons.

| Finding | Why it matters |
| --- | --- |
| A wait for enforcement returns once the hosts have applied the edit, usually after milliseconds. | A gateway without rules would still send a denied packet that is in transit, until the lease for its stamp ends. Between two hosts, the receiver drops it. `AnAppliedDenyStopsPacketsWithOlderStampsAtOnce` is this case. |
| A floating IP follows a virtual IP. | Its port is the active owner, which depends on every port with a prefix for the address. The controller compiles a delta from one resource, so each write of a port or claim would need a search for assignments. |
| A large write is prepared beside other commits, which must leave its scopes alone. | One scope for all projects would have serialized them. |
| The reason against holding tenants was that one tenant's large edit could fence every gateway. | Lagging tenants have since removed that. |

So a gateway holds each tenant that has an assignment, which takes 15 lines in `Subscriptions` and none in the relays. Judging for a cut-off host then needs no load
within its last second of lease, which was the design's main risk in a wide partition. The price is memory and edit rate: a gateway applies nearly every edit of a cloud.
It took 90 to 140 KB for each tenant of 50 ports and 200 rules, a quarter to a third of what a relay took. Its edit rate is unmeasured.

## A switch, not another program

| Option | Result |
| --- | --- |
| A core and daemon of its own, from the switch's parts | Rejected. It would repeat the application of updates, the cache, snapshots, barriers, key reloads, queries and the handover. |
| A stage in each shard that replaces ingress and egress | Chosen. The simulator and every command treat it as a switch. It costs a switch one branch for each batch. |

Shards divide ports' state, and a gateway has none. Each worker therefore keeps to one shard, whose lock nobody else wants.

## The age of a packet

A paused gateway must not read a packet from before an address changed its tenant, and map it by the newer policy. A TUN device has no timestamps.

| Option | Result |
| --- | --- |
| The watchdog drains the queues | Rejected. The watchdog may be paused too, as with the whole machine. |
| Notice the pause by a timer, then drain | Rejected. A worker can be paused between its read and its lookup, while the control thread resumes first. |
| Each frame carries a lower bound of its arrival | Chosen. It is the last time at which the queue was empty, or the start of the last 1,024 reads under overload. An idle queue is polled every 100 ms. The bound is compared with the time at which the shard's policy was applied, not only with the worker's clock reading. |

A packet between two public addresses waits in a tunnel socket instead, which the simulator showed in three of 2,500 seeds. Its stamp dates it, but a cut-off host's stamps are old too.

| Option | Result |
| --- | --- |
| Refuse a stamp without a lease for 5 s after a gap in the worker's activity | Built, then replaced. It missed a pause that ended within 2 s of the quarantine if no other edit followed, and its 5 s were a guess. |
| Refuse every stamp from before the destination's assignment | Rejected. An unaffected host learns epochs lazily, so its first answer to a new floating IP would be lost. |
| A gateway's tunnel sockets report the kernel's timestamps | Chosen. The packet keeps that time while it is held. One that is over 50 s old passes only if the destination's tenant has not changed since its stamp. |

A new process knows no bound, so it drops what has queued. At first a handover's successor did too, and lost a few packets in half of the restarts. It now inherits the bound.

## Withdrawing routes

BFD runs in BIRD, so it misses a paused gateway. The process that holds the device has the privileges and gets the heartbeats.

| Its action | Result |
| --- | --- |
| Set the device down | Rejected. That deletes the operator's own routes into it for good, and cannot express a lower preference. |
| Turn off the carrier | Rejected. The kernel's link watch delivers such events up to a second late. |
| Add and delete routes with two metrics | Chosen. BIRD learns them at once, and several gateways in one namespace fail over without it. |

The first design missed two faults. A gateway that loses only the underlay keeps its BGP session, so it lowers its preference when the hosts' pings stop. One that loses
only its uplink still answers pings, so it tells the hosts when its default route has gone.

At first a withdrawal only deleted the routes. For a few milliseconds, packets then followed the default route back to the router until their TTL ended, and that ICMP error
fails a `connect()`. The benchmark saw such an error and I dismissed it; a review did not. A blackhole route now lies under the others.

## Fragments to a SNAT address

A later fragment has no port. Sending all fragments of an address pair to one gateway would make them depend on that gateway, and gateways would have to watch each other.
Instead, the one that gets a first fragment tells all others its port, and a later fragment waits up to 250 ms for that. It costs one small message for each gateway and fragmented datagram.

## Floods

The device's queues drop blindly, so their choice is the isolation. With a VM's steering, which hashes TCP's ports, a SYN flood would fill every queue.
The external device has 64: opens and datagrams go by address to one of 32, and other TCP segments to four of the other 32. A worker also passes only 20,000 SYNs a second to a port,
so that the flood does not move to the host's queue for that tenant. With both, a flood that overflowed its queue cost other ports nothing. Neither was measured alone.

## Speed

On 32 idle cores, the first version carried only 168,000, 221,000 and 258,000 of 800,000 offered inbound packets a second through one worker, at 4.5 to 6.6 µs each.
The lookups in `edge.cc` were a few percent of that. 57% was `sendmmsg`, with three or four packets in each GSO message. A backlogged tenant's packets are collected for larger messages, but the
device's account was no tenant's, so that never began. With the account that stands for all tenants, on three shared cores:

| Version | Packets in a message | CPU time for each packet |
| --- | --- | --- |
| before | 2.9, 4.4 | 5.2, 3.9 µs |
| the shared account, and queues of 1,024 instead of 4,096 | 14.9, 6.2 | 2.4, 3.1 µs |

The shorter queues also ended the drops of packets as stale under that overload. What remains is one system call for each packet on the device, and outbound the kernel's forwarding inside that call.
A gateway therefore cannot reach the small-packet rate of a switch whose VMs send GSO batches on the VM link. That would take AF_XDP on the uplink, and routing in the gateway.

The run on idle cores stopped after that figure, because the load took the previous phase's late packets for wrong ones. It now waits until its queues are quiet.

Before that, three shared cores gave 2.5 µs inbound and 5.3 outbound, against 2.8 and 5.1 for the VMs' switches. 250,000 to 300,000 SYNs a second at one gateway cost other ports none of 16,000 packets.

## Peaks on an idle machine

`bench/gateways.py --suite rates`, with one worker in each node and 64-byte packets. Cells are three runs, in thousands of packets a second, and then the gateways' CPU time for a packet in µs.
The hypervisor withheld 1.5 to 3% of the CPU time in the first series, and 7% in the second run of the second.

| | First series (05e66285) | The load polls (eb7988e5) |
| --- | --- | --- |
| one gateway, inbound | 350, 335, 416; 2.8, 2.8, 2.4 | 382, 225, 435; 2.6, 3.8, 2.3 |
| three | 953, 962, 1,002; 2.9, 3.0, 2.9 | 1,051, 623, 922; 2.8, 4.3, 3.2 |
| one gateway, outbound | 67, 77, 82; 14.3, 13.0, 12.0 | 168, 105, 145; 5.9, 8.5, 6.9 |
| three | 186, 196, 212; 14.1, 14.2, 13.7 | 432, 392, 371; 6.8, 7.2, 7.7 |
| one host behind three gateways, inbound | | 308, 303, 283; the host takes 3.4, 3.4, 3.7 |
| the same, outbound | | 450, 455, 537; the host takes 2.3, 2.3, 1.9 |

Half of the first outbound figure was the benchmark's. Its threads slept on the outside's device, so each of the gateway's writes woke an idle vCPU, which a NIC does not need. They now sleep on a timer.
That is a correction of the measurement, and no gain for a user.

**Outbound, the device is the bottleneck.** A saturated gateway on three shared cores takes 4.7 to 4.8 µs for a packet. 72% of it is `writev`, 10% `recvmmsg`, and 12% the gateway's own code.
The write routes the packet in the gateway's namespace, and in this testbed also in the router's, which is 20 of the 72. Without any work in user space, a worker would gain only a fifth, and it needs three times its rate.

| Attempt | Result |
| --- | --- |
| No early demultiplexing in the gateway's namespace, and no queueing discipline on the load's device | 4.55, 4.55, 4.59 µs against 4.69, 4.84, 4.81. Not kept: 5%, and part of it is the load's. |
| Several packets for each write | The device takes one packet for each call, and only vhost-net can ask it to batch. Consecutive segments of one TCP stream are already joined. |
| RPS or threaded NAPI on the device | Not built. It moves the routing to another core, as a second worker does. |
| AF_XDP on the uplink | Not built. It is the one design that removes the write, and the gateway would then have to route and resolve neighbours itself. |

**Three gateways carry 2.1 to 2.9 times one's inbound packets, and 2.5 to 2.8 times its outbound ones** (3.7 where the single gateway's run lost CPU time). Gateways share no state, and each saturates its core,
so the ratio is 3 divided by the growth of a packet's CPU time, which is up to 40%. In this testbed they share one kernel, one router's namespace and 32 vCPUs with 8 switches and 16 threads of load. Which of these
causes the growth was not separated, and gateways have not run on machines of their own.

**The flood.** With 0.4M SYNs a second at one floating IP, the other ports lost nothing in six runs. With 2.0M to 2.4M, twice what the three gateways can read, they lost nothing in five runs, and 4,038 of 200,000 packets in the last run of the first series.
The switches' counters explain at most 494 of those, and the gateways' do not separate them from the flood's. The load then did not report a loss's direction, as it now does. The first series also flooded just after an overload of SNAT opens.
