# `trace` said "passes" for a denied connection to a floating IP

**Found by** an independent tester (a model).

**Symptom.** A VM's connection to another's floating IP was dropped by the destination's rules, and `trace` showed only the source's host.

**Cause.** Such a packet is two connections, out to a gateway and back, and only the first was traced.

**Fix.** For a floating IP or routed address that the caller may see, the controller also asks the owner's host about a packet from the source's
public end. For any other public address of the cluster, `untraced_reason` says that the rest was not traced, in the same words whether or not another
project has it.

**Rejected.** The store's `public_addresses()` and `FindPortByAddress`, my first attempt: a controller's store has neither index.

**Tests.** `test_trace_follows_a_packet_to_a_public_address_of_the_cluster`.
