# A relay that had lost the controllers kept its switches

**Found by** an independent tester (a model).

**How it showed.** Hosts that enforced an edit were called fenced, their connections could not be deleted, and a port that was evacuated to
them passed nothing.

**Cause.** The relay got edits and leases from its peers, and only a stale lease makes a switch or a leaf move. Reports, queries and
placement requests ended at the relay.

**Fix.** Each head answer says whether its relay has just heard a controller that can commit. After seven rounds of such answers without a
controller's message, a relay shortens its grants to just below a fresh one, and reports itself unhealthy. Switches and leaves, those of
0.2.0 too, then move in the usual way, 1.1 to 1.3 s after the cut. While no relay has a working controller, nothing moves.

**Cost.** A switch that reaches only that relay still gets edits and leases, but of 1.3 s instead of up to 1.8 s, and reports itself
unhealthy. No controller heard it until [a proxy](relay-without-controller-needs-proxy.md) was added. One new message field.

**Rejected.** Refusing the switches would stop the new connections of those that reach no other relay. Routing reports, queries and requests
through a peer needs a second path for each of them, so it was left for later.

**Test.** `SwitchLeavesARelayWithoutControllerAndReturnsLater`, and the two tests after it, in `partial_failure_test.cc`.
`RelayCutOffFromTheControllerFollowsTheOthers` required the switches to stay; it now requires the relay to follow as quickly, and the
switches to leave.
