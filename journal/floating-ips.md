# Floating IPs: the policy and the API

## State

The policy model (`policy/assignment_table.h`) and the API are complete for IPv4 floating IPs and have unit tests. No switch translates an
address, and there is no gateway. So `CatalogOptions::serves_gateways` is off and the API refuses `router:external`, without which no
gateway or floating IP can be created. `GET /v2.0/floatingips` answers an empty list, because clients that find the extension `router` request it.

## An assignment

An association compiles to an assignment: a number, a network, a private address and a public address. Entries will store the number, which is
never reused. So moving a floating IP ends its connections even at a switch that skips the epochs in between. Repeating the same
association keeps the number, because clients retry.

A delta is compiled from one resource. So the floating IP's row has a copy of what it needs from its port and its router, and their writes check or update it.

| Write | Result |
| --- | --- |
| The port loses the fixed IP, or the router loses the interface or the gateway | 409 |
| The port is deleted | It is disassociated in the same epoch, and the history shows it. |
| The router or the interface goes down | The assignment is withdrawn, and the status is `DOWN`. |

## No ports for reservations

Neutron reserves each public address with a port. Here it would be a port of one project in another's network, which tenant scopes, history and deletion all rule out.
The address index holds floating IPs directly instead. A gateway has no address of its own until SNAT needs one, so `enable_snat` and `external_fixed_ips` are refused.

An allocation reads the external network's row, which takes its project's lock. Two projects' allocations therefore never interleave.

## Quarantine

A released address must not reach another project for 180 s, so that it gets none of the former project's late packets.

| Option | Result |
| --- | --- |
| A stored release time | Rejected. The release may commit long after it was executed, and the next controller's clock may differ. |
| A row without a time, which the active controller deletes | Chosen. Its timer starts once the row is committed, and a failover restarts it. That only lengthens the wait. |

The row has the release's number, so a timer cannot end a later quarantine of the same address. The releasing project may take the address again at once. Only an operator can choose
an address; a project could otherwise put the whole pool into quarantine, one address at a time.

## Before turning it on

- The packet path, the gateways and their scope.
- A restored backup can give an address back to a project that released it after the backup, or free one that is in use. The restore must suspend such assignments and quarantine the addresses.
- The default `floatingip` quota is 0.
- Routed IPv6 needs subnet pools, which do not exist.
