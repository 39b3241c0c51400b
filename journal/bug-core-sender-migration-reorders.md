# Migrating the sending port can reorder a connection (open)

**Found by** an independent tester (a model).

**Symptom.** A packet waits at a killed switch, its port migrates, and a later packet arrives from the new host. If the
previous host runs again within a lease, the first packet arrives second.

**Cause.** `GetGateEpoch` accepts a previous host's packet while its stamp has a lease. `RedirectOrder` compares only
destination bindings.

**Fix.** None was attempted, for lack of time. A candidate: while the epoch before a delivered packet's source binding has a
lease, record that binding for the flow, and drop packets with an earlier stamp as `overtaken`. It costs a lease lookup for
each delivery, and loses the late packet. Dropping all of a previous host's packets would also lose those that are in order.

**Test.** `test_a_packet_from_the_senders_previous_host_is_not_overtaken`, expected to fail. A version that paused
the switch instead did not show the bug in its one run.
