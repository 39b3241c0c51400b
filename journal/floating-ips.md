# Public addresses in the API

[docs/external-networks.md](../docs/external-networks.md) describes the behaviour, and [translation.md](translation.md) the packet path.

## An assignment

A floating IP's association, a block of SNAT ports and a routed /64 each compile to an assignment: a number, a network, a private address and a public address. Entries store the number, which is
never reused. So moving a floating IP ends its connections even at a switch that skips the epochs in between. Repeating the same
association keeps the number, because clients retry.

A delta is compiled from one resource. So each assignment is in the row of what it serves, with a copy of what it needs from the router, whose writes check or update it.
A withdrawn assignment keeps its addresses and has the number 0.

An assignment for each IPv6 address would have needed an edit for each SLAAC or prefix pair. One for the /64 suffices, because the gateway finds the owner as a host does.

## No ports for reservations

Neutron reserves each public address with a port. Here it would be a port of one project in another's network, which tenant scopes, history and deletion all rule out.
The address index holds floating IPs and routers directly instead. Blocks and prefixes are in the same index, under keys in IPv6's multicast range.

An allocation reads the external network's row, which takes its project's lock. Two projects' allocations therefore never interleave.

## Blocks

| Option | Result |
| --- | --- |
| Hosts lease ports on demand | Rejected. The first connection would need a controller, and returning a lease safely needs proof that no replica uses it. |
| Four blocks of 256 ports for each address | Rejected. It has four times the assignments for the same ports. |
| One block of 1,024, given with the fixed IP | Chosen. Only an edit releases it. |

A switch asks for more blocks as it asks for a claim. It keeps no count for each destination: the length of its search for a free port shows the load.

A SNAT address belongs to one router, because a later fragment has no port by which to tell projects apart.

## Quarantine

A released address must not reach another project for 180 s, so that it gets none of the former project's late packets.

| Option | Result |
| --- | --- |
| A stored release time | Rejected. The release may commit long after it was executed, and the next controller's clock may differ. |
| A row without a time, which the active controller deletes | Chosen. Its timer starts once the row is committed, and a failover restarts it. That only lengthens the wait. |

The row has the release's number, so a timer cannot end a later quarantine of the same address. The releasing project may take the address again at once, but not a block, whose next user may be another VM.
Only an operator can choose an address; a project could otherwise put the whole pool into quarantine, one address at a time.

A backup can give an address back to a project that has released it, or show as free one that is in use, and the edits that would tell may be lost. So a restore quarantines everything,
and withdraws each assignment that the fleet's last state lacks. Those return under new numbers.
