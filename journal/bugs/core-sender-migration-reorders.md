# Migrating the sending port reordered a connection

**Found by** an independent tester (a model).

**Symptom.** A packet waits at a killed switch, its port migrates, and a later packet arrives from the new host. If the
previous host runs again within a lease, the first packet arrives second.

**Cause.** `GetGateEpoch` accepts a previous host's packet while its stamp has a lease. `RedirectOrder` compares only
destination bindings.

**Fix.** While a lease covers an epoch before a delivered packet's source binding, the receiver records that binding for the flow.
It drops a packet from another host with an earlier stamp as `overtaken`.

**Cost.** The late packet is lost. Each delivery reads the oldest lease, and updates a hash table during the 2 s after its source's binding.

**Limits.** The record ends 5 s after its last update. It is [kept and limited](redirected-packet-overtaken.md) like that of redirected packets.

**Not chosen.** Dropping all of a previous host's packets: it would also lose those that are in order.

**Test.** `test_a_packet_from_the_senders_previous_host_is_not_overtaken`, which needs a race, and
`RedirectOrderTest.OnlyAnOvertakenPacketFromTheSendersPreviousHostIsDropped`.
