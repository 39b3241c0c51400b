# An assignment keeps its number while it is off

**Problem.** Entries name an assignment by its number, and 0.4.0 turned an assignment off by taking the number away. So
every pause was an end, and since a SNAT block is in its port's row, every edit of a router rewrote all of its ports.
Ten bugs had this cause.

**Design.**

| Assignment | Keeps its number while | Is off if |
| --- | --- | --- |
| SNAT block | the port has the fixed IP, and the router the address | the router that lists the address has released it, or has no enabled interface for the fixed IP |
| floating IP | it has the same port and address at the end of each epoch | `is_suspended` |
| routed subnet | the subnet exists | `is_suspended` |

A floating IP's `status` changes with its router, so its row is written anyway. A block has a second flag, `is_draining`,
so the controller alone decides which router and address new connections use.

Giving or taking blocks must write ports, because the history says who had a public port. A request does that until it
has accessed 3 MiB, and leaves the rest to steps, which also end a restore's quarantine. Nothing that stops traffic
waits for a step.

**Options.**

- *A router number in each assignment.* Switches have 0.4.0's blocks without one, so the first edit after an upgrade
  would have to send all of them again. With the addresses in the router, a block that no router lists is on, which is
  what 0.4.0 meant, and any edit that turns it off sends that router.
- *Reconciling once at the end of a transaction.* Not needed once no intermediate state takes a number away, and each
  operation's response would have been outdated.
- *One value for a project's restore quarantine, read by switches.* A restored block may meanwhile be another project's,
  so gateways must not have it at all. The steps do the same with no change in the switch.

**Costs.**

- A project keeps suspended assignments on its gateways, and its hosts keep pinging them.
- A router's edit still writes each of its floating IPs, [beyond 3 MiB in steps](bugs/router-with-many-floating-ips-cannot-be-disabled.md). The default quota is 50.
- Before cluster version 5, an assignment that is off loses its number as in 0.4.0.

Three alternating runs beside 0.4.0, on a busy machine and with other fixes in the build, show no cost above the noise:

| Benchmark | 0.4.0 | After |
| --- | --- | --- |
| `OpenSnatConnections`, opens a second | 172k, 140k, 148k | 135k, 142k, 141k |
| `ForwardSnat/50000/24`, best packets a second | 3.1M, 2.9M, 3.3M | 2.6M, 2.7M, 2.6M |
| the same, ten minutes later | 2.3M, 2.2M, 3.5M | 2.2M, 3.4M, 3.4M |
| `CreateOrDeletePort`, without a router | 31, 22, 31 µs | 32, 22, 31 µs |

That noise is about 30%. The path of an established packet is unchanged.
