# Behind the packaged HAProxy, a paused controller blocked clients for 70 s

**Found by.** An independent tester (a model).

**Symptom.** Seven of nine clients hung although the active controller served the others.

**Cause.** The paused controller's kernel accepts connections, and HAProxy kept them after its check had failed.

**Fix.** A fast check decides which controller gets new connections, within about 0.8 s. A slow one closes a silent controller's
sessions after about 3.5 s, when a stopping controller would have answered them.

**First attempt.** One check did both. An independent tester (a model) showed that it closed the sessions of running controllers during
`node restart` and an etcd stall, so that writes committed without a response. `test_requests_are_answered_while_no_controller_is_ready` guards that.

**Cost.** The first ready controller gets all connections. A request on a connection to a controller that pauses fails after that time;
[new connections avoid it](load-balancer-chooses-failed-controller.md).

**Test.** `test_a_paused_standby_leaves_no_client_hanging` in `tests/e2e/test_load_balancer.py`.
