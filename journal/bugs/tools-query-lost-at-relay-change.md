# A query was lost when its switch changed relay

**Found by** an independent tester (a model).

**Symptom.** Just after `relay remove`, `status` took 5 s and called running hosts down.

**Cause.** A query was sent once. It or its answer was lost with the link, while the host stayed reachable through its new relay.

**Fix.** The controller repeats a query to the pending hosts after 250 ms, and then at growing intervals. A large one waits
longer, in proportion to its size and to the number of those hosts. A nonce lets the switch run the copies once, and answer on the
latest one's link.

Repeating only when a host reports from another relay was rejected: it misses a leaf's reconnection, a switch's restart and a
reset of the controller's own link.

**Cost.** A slow host gets up to five more copies. A deletion is not repeated while one of its hosts runs 0.2.0.

**Test.** `StreamingTest.QueryIsRepeatedWhenItsSwitchChangesRelay` and `QueryServiceTest.CopiesOfADeletionRunOnce`.
