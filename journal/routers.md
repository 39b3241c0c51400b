# Routers as policy

## The problem

No packet could leave its network. A router is only policy: the sender's own switch routes, so there is no router process to
fail and no second connection tracker. [docs/routers.md](../docs/routers.md) describes the behaviour.

## The verdict

A connection between two networks needs one router that reaches both addresses: each is in an attached subnet of its port's
network, or in an extra route whose next hop that port owns. The verdict ignores which route is the longest. If it did not,
adding a longer route would deny established connections, and the two ends could disagree during epoch skew about more than
the epoch. `policy/receivers.h` is separate, and only chooses where a new connection goes.

Any change of a router raises the tenant's `last_change`. Additions cannot deny, but they can unblock an entry.

A missing router (`no_router`) and another tenant (`network_mismatch`) were one verdict, which no stamp could override. A stamp now overrides the first,
because the sender may know a newer router, and only if the header says that the packet is routed.

## Routers make addresses ambiguous

Networks behind routers may overlap, and a port of the sender's own network may own an address that is also routed. So two ports can be the
remote end of one tuple although no network has a shared address. Pins already solve that, once three questions take the source into account:
the active owner, whether it is the sole one, and whether the pinned port can still be reached. A tenant with any interface counts as having shared
addresses. That costs lookups in the slow path but no wait, because a receiver that wins by prefix or by router age is a sole owner.

Three cases were wrong in the first design:

- **A route into the sender's own subnet.** A /32 route that steers other networks through a firewall also won the tie inside that subnet. A VM reaches
  its own subnet without the router, so such routes are skipped.
- **A route to a port that lacks the prefix.** An unpinned UDP flow followed it and was denied, while a dry run reported nothing. The flow now stays with its entry.
- **A new port.** Creating one raised `last_change` only if its own network had an owner for the address. It can also take a routed address, so with routers
  any new bound port raises it.

## Where the TTL is decremented

| Option | Result |
| --- | --- |
| In the sender's fast path | Rejected. Its input is read-only, and a packet can pass the last stage from a hold queue or as a fragment, so each path would need its own copy. |
| Where the frame is written for the VM | Chosen. That is one place, the bytes are copied there anyway, and holds and redirects cannot repeat it. A TCP burst stays whole in the sender. |

The sender still decides: it checks the TTL and the MTU, and sets a flag. A capture of the tunnel shows the TTL before the decrement.

An entry has two bits for this: routed, and "the remote MTU may be smaller". Both follow from the two ports, which never change their networks, so they are
not replicated and no edit invalidates them. The slow path sets them before it lets the fast path use the entry. A receiver that does not know the source port yet takes
the first from the header. Only with the second bit, and above 1,280 bytes, does the fast path read the remote port.

## What the router answers

- **No "unreachable".** A switch that lags by an epoch would fail a `connect()` that a retransmission would have completed.
- **No verdict for its own answers.** They hold only the VM's own bytes. Applying egress rules would make the router's address an address outside the tenant's ports, with all of the section below.
- **An echo reply needs a lease; an error does not.** A removed interface must fall silent within 2 s, but an established connection of a cut-off host still needs path MTU discovery.
- A fragmented echo request is reflected fragment by fragment, which needs no reassembly.

## Where an interface is stored

| Option | Result |
| --- | --- |
| Only in its port, as in Neutron | Rejected. A delta is compiled from one resource, and a port has no subnet's prefix. Checking overlaps would read every interface port and subnet. |
| The router has a copy, which each write of the port updates | Chosen. A change resends the whole router, so a router has at most 256 subnets and 1,000 routes. |

The copy names the port by ID, because a restore may renumber ports. An interface port is never bound, so it owns no address on
a switch. For the same reason, a port that has had a host cannot become an interface. `POST /ports/ID/bindings` could still bind one, and now cannot.

Statuses and error types follow Neutron's `l3_db.py` and `extraroute_db.py`. Two differences are deliberate. Each subnet that is
added by ID gets a port of its own, where Neutron merges a network's IPv6 subnets into one. An existing port may have several IPv4 subnets.

## Rollbacks and policy files

| What a rollback does | Result |
| --- | --- |
| Nothing, as for networks | Rejected. Removing an interface cuts connections like a deny rule, and could not be undone with its ID. |
| Restores routers whole | Rejected. Undoing a rule would delete a router that was created since for newer networks, which stay. |
| Restores the links between resources that existed then and still do | Chosen. A port's groups are treated in the same way. |

A policy file has no networks or ports, so it has only a router's routes. `--prune` leaves them alone: a pipeline that predates routers would otherwise erase the routes of a Kubernetes cluster.

## Outside addresses

Two optimizations assumed that both addresses of a connection belong to the tenant's ports: an edit whose addresses match no port did not raise `last_change`, and a partial shared group had only
the members that overlap a port. Either would break the deny deadline for a connection with the outside. Both now stop while the tenant has an assignment, that is, a public address. Turning them off for
every tenant would have been simpler, but would make each edit of a block list revalidate tenants that cannot be affected. A first assignment completes a partial group in the same update.

An assignment names a network and an address, not a port, so that it follows a virtual IP.

## Open

- Routing costs [nothing measurable in memory](translation.md#cost). The `routed` suite of `bench/datapath`, which includes the kernel, has not run.
