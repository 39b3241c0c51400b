# HAProxy sent new connections to a controller that had just failed

**Found by** an independent tester (a model).

**Symptom.** For 0.8 s after a controller was paused, requests got no response. For 2.5 s after one was cut off, they got 503. A client that
kept its connection to a cut-off controller got 503 without end.

**Cause.** HAProxy chose by a periodic check, which is always late, and a paused controller's kernel accepts connections.

**Fix.** Before each connection, `haproxy_probe.lua` sends `GET /` to the ready controllers in turn, and takes the first that answers. A standby
forwards that request, so the answer also shows that it reaches the active controller. A 503 closes its connection.

With 50 new connections a second, half of them writes, no request failed in six runs: the first controller, active or standby, was paused, cut off from
the other controllers, or cut off from the whole control plane. The slowest took 0.55 s.

**Cost.** A second TLS handshake for each connection, with about 3 ms of HAProxy's CPU time. `controller_responses_total` counts the probes. HAProxy needs Lua.

**First attempt.** Concurrent probes as Lua tasks. In HAProxy 2.6.12 some connections then waited for the whole timeout; the cause was not traced.

**Not fixable while the load balancer holds no key.** A connection's TLS keys exist only in its controller, so a request on a connection whose controller fails
afterwards cannot be sent to another. That includes an active controller that is cut off, but still answers the probe under its 250 ms lease. Terminating TLS would show
HAProxy every token, which the packaged file promises not to do, and would need its restart after `rotate ca`. An [idle connection](clients-load-balancer-keeps-session-on-isolated-controller.md) to a cut-off controller is closed.

**Tests.** In `tests/e2e/test_load_balancer.py`: `test_the_load_balancer_loses_no_request_when_a_controller_pauses`,
`test_the_load_balancer_loses_no_request_when_a_standby_is_cut_off` and `test_a_kept_connection_leaves_a_cut_off_standby`.
