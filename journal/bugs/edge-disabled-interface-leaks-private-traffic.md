# A disabled interface's subnet counted as the outside

**Found by.** An independent tester (a model).

**Symptom.** A datagram for a VM behind a disabled interface left through the gateway, and an outside packet with that
source passed a rule for the private subnet.

**Cause.** The compiled router omitted disabled interfaces, and all routes of a disabled router.

**Fix.** They are compiled in a list of their own, and `IsOutsideAddress` counts their subnets and routes. A default
route to an appliance behind a disabled interface blocks too.

**Rejected.** A flag on each interface, which 0.4.0 would ignore and so route.

**A network that shares no router with the sender is no twin.** A packet to an address that one of its ports has does leave the cluster, and must.
0.4.0's manual said "no port or route of the project", which that release never did, and which cannot hold:

1. Networks are separate address spaces, and any may have any prefix. An address names a port only within the networks that the sender's routers join. Beyond them it names whatever the outside has there.
2. Otherwise a port in an isolated network would decide other networks' verdicts. A test copy of an outside service, with that service's address, would cut every VM of the project off the real one,
   although no rule or router has changed. An upgrade would end such flows too, against P2.
3. The same manual promises that packets to the cluster's own public addresses turn around at a gateway. A routed IPv6 address behind another router of the project is a port's address, and is reached only that way.
4. Neutron does the same. Its router is a namespace that knows only its own interfaces and routes, and `external_gateway_nat_snat_rules` (`neutron/agent/l3/router_info.py`, 21.0.0) translates whatever leaves by the gateway port.

No port gets a packet that is not its own, and the sender's egress rules apply. A flow that a router did carry stays blocked when its subnet is detached, and never continues outside.
To keep a range inside, deny it in a rule, or give the router a route for it.

**Review.** An independent reader (a model) accepts that this breaks no P4, and that Neutron's behaviour is the better one. But the four points show that the former sentence is harmful, not that it cannot be implemented,
so its withdrawal is a [known issue](../../docs/known-issues.md#isolation).

**Cost.** One lookup in an empty index for each external verdict, unless a router has a disabled interface.

**Test.** `SubnetAndRoutesOfADisabledInterfaceAreNotTheOutside` in `src/switch/pipeline/external_routes_test.cc` and
`SubnetOfADisabledInterfaceIsNotTheOutside` in `src/control/api/resources/assignment_updates_test.cc`.
`PortOfAnUnconnectedNetworkDoesNotAffectTheOutsideAddressThatItHas` and `ConnectionToADetachedSubnetNeverContinuesOutside` show the rest.
