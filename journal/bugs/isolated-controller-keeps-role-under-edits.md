# An isolated controller kept its role while it was busy

**Found by** an independent tester (a model), from a limit that [the first fix](core-unreachable-active-controller-keeps-role.md) names.

**Symptom.** No standby reached the active controller, which got 300 edits/s from 48 clients while etcd's syncs took 10 ms. In 5 of 6 runs the takeover took 2.6 to 5.5 s instead of 0.7 s, and some requests got 503.

**Cause.** A takeover must name the current head, and the active controller's overlapping writes kept changing it. Closed-loop clients leave gaps: 8 to 128 of them delayed it to at most 1.9 s in 14 runs.

**Fix.** An active controller that commits at least 30 edits/s, while most controllers are silent or do not hear it, executes no request for 500 ms. It does so 0.4 s after it has noticed, 1.5 s later, and then at doubling intervals of up to a minute.
Its heartbeats and lease writes continue. On a busy machine, the tester's script then took 0.7 to 0.9 s in six runs, against 0.9, 1.1, 1.2 and 2.7 s before.

**Cost.** It cannot tell a partition from standbys that are down, so a busy controller then pauses too. A large upload's parts continue during the pause.

**Rejected.** By argument: a takeover without the comparison would need the records that it has not read. A key by which a standby requests the pause would avoid the cost, but changes the store's format.

**Test.** `test_a_busy_controller_that_no_standby_reaches_pauses_for_their_takeover`.
