# Routers as policy

## The problem

No packet can leave its network. A router will be only policy: the sender's own switch routes, so there is no router process to
fail and no second connection tracker. This file covers the policy and the API. Switches do not route yet, so
`CatalogOptions::serves_routers` is off and every call gets 404, as before.

## The verdict

A connection between two networks needs one router that reaches both addresses: each is in an attached subnet of its port's
network, or in an extra route whose next hop that port owns. The verdict ignores which route is the longest. If it did not,
adding a longer route would deny established connections, and the two ends could disagree during epoch skew about more than
the epoch. `RouteTable::FindRoute` is separate, and is only for new connections.

Any change of a router raises the tenant's `last_change`. Additions cannot deny, but they can unblock an entry.

## Where an interface is stored

| Option | Result |
| --- | --- |
| Only in its port, as in Neutron | Rejected. A delta is compiled from one resource, and a port has no subnet's prefix. Checking overlaps would read every interface port and subnet. |
| The router has a copy, which each write of the port updates | Chosen. A change resends the whole router, so a router has at most 256 subnets and 1,000 routes. |

The copy names the port by ID, because a restore may renumber ports. An interface port is never bound, so it owns no address on
a switch. For the same reason, a port that has had a host cannot become an interface.

Statuses and error types follow Neutron's `l3_db.py` and `extraroute_db.py`. Two differences are deliberate. Each subnet that is
added by ID gets a port of its own, where Neutron merges a network's IPv6 subnets into one. An existing port may have several IPv4 subnets.

## Before it is turned on

- The slow path must call `FindRoute`, decrement the TTL and answer echo requests for the router's addresses.
- `network_mismatch` still covers both another tenant and a missing route. A newer stamp may override only the second.
- Discovery must list `router`, `extraroute` and `extraroute-atomic`, quota usage must count routers, and an interface port needs a status.
- A rollback leaves routers alone, as it does networks. Removing an interface cuts connections, so that needs a decision.
- The simulator, the audit, `trace` and Tempest's router tests do not cover routers.
