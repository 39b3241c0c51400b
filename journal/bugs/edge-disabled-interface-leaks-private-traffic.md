# A disabled interface's subnet counted as the outside

**Found by.** An independent tester (a model).

**Symptom.** A datagram for a VM behind a disabled interface left through the gateway, and an outside packet with that
source passed a rule for the private subnet.

**Cause.** The compiled router omitted disabled interfaces, and all routes of a disabled router.

**Fix.** They are compiled in a list of their own, and `IsOutsideAddress` counts their subnets and routes. A default
route to an appliance behind a disabled interface blocks too.

**Rejected.** A flag on each interface, which 0.4.0 would ignore and so route. Also counting the ports of networks that
share no router with the sender: networks may overlap each other and real outside ranges, so a port in an isolated
network would cut the project's other networks off that address, which it does not in Neutron. The documents now say
which addresses count.

**Cost.** One lookup in an empty index for each external verdict, unless a router has a disabled interface.

**Test.** `SubnetAndRoutesOfADisabledInterfaceAreNotTheOutside` in `src/switch/pipeline/external_routes_test.cc` and
`SubnetOfADisabledInterfaceIsNotTheOutside` in `src/control/api/resources/assignment_updates_test.cc`.
