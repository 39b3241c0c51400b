# Claims of shared addresses

**Problem.** The oldest of an address's owners received its packets. After a keepalived failover the virtual IP was therefore dead until
somebody edited a port, while `trace` said `passes`. On a real network the VM's own announcement moves the address.

## Where a claim lives

| Option | Result |
| --- | --- |
| Switches learn from announcements, as from ARP. | Not built. An announcement would have to reach every host of the tenant, a lost one leaves two switches disagreeing for ever, and `trace` and dry runs could not know the answer. |
| A record in the log, outside the port. | Not built. Backups, history, deletion and renumbering would each need a new case. |
| A field of the port: the address and the claim's epoch. | **Chosen.** All switches at one epoch agree, and everything that handles ports handles claims. |

It has two costs. A failover needs the controllers. And like any port edit, a claim makes the tenant's connections revalidate.

A port keeps its claim when another supersedes it. So if the active port is disabled, the address goes to the previous master and not to the oldest port.

## From the switch to the log

Requests travel with placement requests, whose nonce already expires them after 1.5 s. The first plan was also to execute them in the
placement writer's batch. But that batch takes no project's lock and writes no history, and a claim rewrites a port that a large background write may hold.
So the controller turns each request into an API write of the port's project. As the operator, a blocked project could have delayed the
operator's queue. The write does not count against `edits_per_second`, because a compromised VM could then block its own revocation.

A request names the claim that it replaces. Without that, a delayed request of the former master would undo a failover.

The packet's source address is not checked, because IPv6 VRRP uses a link-local one that no port owns. The port must own the announced address.
keepalived 2.2.7 sends unicast VRRP over IPv6 with a hop limit of 64, although the protocol requires 255. The first test with it showed that, so both count.
A sole owner's announcement is ignored, or every IPv6 VM that announces its own address would write to the log.

## Announcements that have waited

The first version requested a claim for 3 s after any announcement, and ignored the active owner's. A tester (a model) cut off only the standby's host for 4 s. The standby became
a master, and [its request took the address](bugs/delayed-announcement-takes-address.md) when the cut ended. Nothing orders two hosts' announcements.

| Option | Result |
| --- | --- |
| Timestamps. | Not built. A TUN device has none, and a paused reader looks like an idle one. |
| The former owner repeats its last announcement. | Not built. It undoes a real failover. |
| Probe the former owner whenever it loses an address. | Not built. Two VMs that both have it would move it for ever, and a claim by the API would be undone. |
| The active owner reports each announcement to the controller's memory. | Not built. Every VRRP master would send a message a second, and a failover loses the record. |
| Two advertisements, an interval apart. | Not built. A planned VRRP failover would lose an interval's traffic. |
| Probe the announcing VM, and renew the active owner's claim. | **Chosen** for ARP and neighbor advertisements. |
| Ignore advertisements for an interval after a lease has lapsed. | **Chosen** for VRRP, whose master need not answer anything on a TUN device. |

A probe alone is not enough, because its answer can wait too. So the probe's source address carries the epoch of the latest claim, the answer returns it, and the request replaces only that claim.
The master's later announcement writes a new claim, which voids the answer. If the standby's request commits first, the master's switch probes again. Each announcement causes at most one claim, so this ends.
An announcement after a request needs one more claim: a lagging switch could otherwise count an earlier grant for it. No timeout selects a receiver. The switch stops after 15 unanswered probes, but a later answer counts.

That costs a write for each announcement of an active owner, at most one a second, and up to 50 ms more for a failover. It also keeps a single announcement through any outage of the controllers.
keepalived's own gratuitous ARPs are ignored while it advertises, so it writes nothing more than before.

Two cases remain. If both VMs still answer for the address, the later answer wins, as with an address conflict on Ethernet. And with a VRRP interval under 0.6 s, a standby can become a master during a fault
that lets no lease lapse; the master's next advertisement then takes the address back.

## Rollback and restore

Both keep the current claims. A claim records which VM is the master, and neither command changes a VM. Taking it back would cut the address off
until the next announcement.

## Ports that were never bound

Neutron's users reserve a virtual IP with an unbound port, whose /32 hid a VM with a /24 pair. Skipping every unbound port would send a
stopped VM's packets to a `0.0.0.0/0` appliance. So only a port that never had a host is skipped.
