# A running client stayed with a cut-off controller

**Found by** an independent tester (a model).

**Symptom.** Behind HAProxy, openstacksdk got 503 for every request while the first controller was cut off. Every `epochwall` command took over 4 s.

**Cause.** The controller kept the connection after its 503. The CLI's liveness check took any answer as success.

**Fix.** A 503 closes its connection, and [the next one goes elsewhere](bug-load-balancer-chooses-failed-controller.md). The CLI also sends its request to the
next controller when the check shows `X-Epochwall-Ready: false`.

**Still open.** Each kept connection still gets one 503, also if it was idle long after the cut.
`test_an_idle_connection_to_a_cut_off_standby_gets_no_503` is expected to fail.

**Not attempted.** Closing such connections beforehand. HAProxy cannot tell which are idle, and closing the others [loses responses](bug-storage-load-balancer-drops-committed-writes.md).
If the controller closed them, every stall of etcd would cut the connections of direct clients too.

**Cost.** While no controller is ready, the CLI sends a keyed copy to each.

**Tests.** `test_a_kept_connection_leaves_a_cut_off_standby` and `test_a_command_does_not_wait_for_a_cut_off_controller`.
