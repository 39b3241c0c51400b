# One tenant's routes stopped the switch for all

**Found by** an independent tester (a model).

**Symptom.** With 100 routers of 1,000 routes to one prefix, and a VM with 64 address pairs, 256 datagrams a second cost a neighbour 97% of its packets.

**Cause.** `FindInterfaceToPort` compared every route's next hop with every address of the port, for each router: 6.5 million comparisons for a packet
without an entry. Only a verdict's rules counted as a tenant's work, so nothing throttled it.

**Fix.**
- The next hops and the port's prefixes are merged as two sorted lists, each search skipping what the other list lacks.
- Lookups add their work to the thread's `VisitMeter`. A verdict includes that count, so it is cached, charged or sliced like costly rules. `VisitCharge`
  charges the rest of a packet's slow path, also if the packet is dropped or held, and the next packet checks the tenant's share.
- An Ethernet delivery, which is on the fast path and so cannot be throttled, no longer reads extra routes to choose its source MAC address.

**Rejected.** Measuring the slow path's time. The simulator would no longer replay, and a preemption would be charged to whichever tenant was running.

**Tests.** `CostlyVerdictTest.RouteLookupsOfDroppedPacketsAreCharged`; `RouteTableTest`, which also compares the merge with the plain search on random routes.
