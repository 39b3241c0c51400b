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
