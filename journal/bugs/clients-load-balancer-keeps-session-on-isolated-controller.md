# A running client stayed with a cut-off controller

**Found by** an independent tester (a model).

**Symptom.** Behind HAProxy, openstacksdk got 503 for every request while the first controller was cut off. Every `epochwall` command took over 4 s.

**Cause.** The controller kept the connection after its 503. The CLI's liveness check took any answer as success.

**Fix.** A 503 closes its connection, and [the next one goes elsewhere](load-balancer-chooses-failed-controller.md). The CLI also sends its request to the
next controller when the check shows `X-Epochwall-Ready: false`.

That left one 503 for each kept connection, however long it had been idle. So a controller that has not been ready for 0.5 s also closes each
connection that has been idle for 1 s since a response. Clients replace those silently. A request that comes before the cut is detected
[can still get a 503](load-balancer-chooses-failed-controller.md).

**Not chosen.** Closing them in HAProxy. It cannot tell which are idle, and closing the others [loses responses](storage-load-balancer-drops-committed-writes.md).

**Cost.** While no controller is ready, the CLI sends a keyed copy to each. A stall of etcd for over 2.5 s costs idle clients a new handshake. As with the
idle timeout, a request that crosses the close fails, without effect.

**Tests.** `test_a_kept_connection_leaves_a_cut_off_standby`, `test_an_idle_connection_to_a_cut_off_standby_gets_no_503` and
`test_a_command_does_not_wait_for_a_cut_off_controller`.
