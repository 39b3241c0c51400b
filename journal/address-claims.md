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

A request names the claim that it replaces. Without that, a delayed request of the former master would undo a failover. The switch repeats
it for 3 s, since a neighbor advertisement may come only once. A longer time would be worse: if the former master announces again meanwhile, its switch
has nothing to request, and the older request still wins. VRRP's next advertisement repairs that. A single neighbor advertisement does not.

The packet's source address is not checked, because IPv6 VRRP uses a link-local one that no port owns. The port must own the announced address.
keepalived 2.2.7 sends unicast VRRP over IPv6 with a hop limit of 64, although the protocol requires 255. The first test with it showed that, so both count.
A sole owner's announcement is ignored, or every IPv6 VM that announces its own address would write to the log.

A tester (a model) cut off only the standby's host for 4 s. The standby became a master, and its pending request took the address for 0.5 to 1 s after the cut ended.
Discarding requests while the switch has no lease was not built: an advertisement just after the cut has the same effect, and a single announcement during a short outage would be lost.

## Rollback and restore

Both keep the current claims. A claim records which VM is the master, and neither command changes a VM. Taking it back would cut the address off
until the next announcement.

## Ports that were never bound

Neutron's users reserve a virtual IP with an unbound port, whose /32 hid a VM with a /24 pair. Skipping every unbound port would send a
stopped VM's packets to a `0.0.0.0/0` appliance. So only a port that never had a host is skipped.
