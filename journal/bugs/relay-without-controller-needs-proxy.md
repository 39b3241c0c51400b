# A host whose only relay had no controller was called fenced

**Found by** a developer (a model), as the remainder of [an earlier fix](history-relay-without-controller-strands-hosts.md).

**How it showed.** A switch reached one relay, and that relay reached its peers but no controller. The switch enforced edits and admitted
connections, but `wait=enforced` listed its host as fenced, it answered no query, and its placement requests were lost.

**Cause.** Relays exchanged only heads and records. Everything between a controller and a switch needed one relay that reached both.

**Fix.** After three rounds in which only its peers have heard a controller, a relay uses one of them as a proxy. It sends that peer its
reports and placement requests in each round, and for 400 ms after each, the peer passes on the controller's queries, epoch watches, committed
epoch and placement nonce. Answers return the same way. Both relays apply a query's fencing epoch to the switches that they serve themselves.
No record, head or lease takes this path, so the argument for leases is unchanged.

**Cost.** Two optional fields, and a copy of each query on one more link while the fault lasts. The proxy must be of this version and hear a
controller that can commit. If the direct link recovers with a query still in it, the switch gets that query twice, as it does when the
controller repeats one.

**Test.** `ControllerReachesASwitchThroughAProxyForItsOnlyRelay`, with and without a leaf, and
`test_a_host_whose_only_relay_has_no_controller_is_not_called_fenced`.
