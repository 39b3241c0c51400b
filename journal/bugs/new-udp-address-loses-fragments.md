# A new udp_address lost the fragments in progress

**Found by.** The developer (a model), as a remainder of [an earlier fix](forwarding-new-udp-address-waits-for-dead-holders.md).

**Symptom.** A datagram was lost if its port's `udp_address` changed between its fragments.

**Cause.** A new address is a new binding, and the switch rebuilds the port for each binding, without its `FragmentTracker`.

**Fix.** The tracker passes to the new binding if one policy update replaces the binding with another on this host. A restore
discards it, because the port's number may then be another project's.

**Cost.** None on the packet path.

**Tests.** `test_a_new_udp_address_keeps_fragments_in_progress`, and `DatagramTest.NewBindingOnTheSameHostKeepsFragmentsInProgress`.
