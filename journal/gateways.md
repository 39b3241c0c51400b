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
| Each frame carries a lower bound of its arrival | Chosen. It is the last time at which the queue was empty, or the start of the last 4,096 reads under overload. An idle queue is polled every 100 ms. The bound is compared with the time at which the shard's policy was applied, not only with the worker's clock reading. |

## Withdrawing routes

BFD runs in BIRD, so it misses a paused gateway. The process that holds the device has the privileges and gets the heartbeats.

| Its action | Result |
| --- | --- |
| Set the device down | Rejected. That deletes the operator's own routes into it for good, and cannot express a lower preference. |
| Turn off the carrier | Rejected. The kernel's link watch delivers such events up to a second late. |
| Add and delete routes with two metrics | Chosen. BIRD learns them at once, and several gateways in one namespace fail over without it. |

The first design missed two faults. A gateway that loses only the underlay keeps its BGP session, so it lowers its preference when the hosts' pings stop. One that loses
only its uplink still answers pings, so it tells the hosts when its default route has gone.

## Fragments to a SNAT address

A later fragment has no port. Sending all fragments of an address pair to one gateway would make them depend on that gateway, and gateways would have to watch each other.
Instead, the one that gets a first fragment tells all others its port, and a later fragment waits up to 250 ms for that. It costs one small message for each gateway and fragmented datagram.
