# One cut-off controller made `status` and an alert report a lost relay majority

**Found by** an independent tester (a model).

**Symptom.** With the active controller cut off and replaced, `EpochwallRelayQuorumLost` fired, and `status` named that controller as active and
every relay as unreachable. With any controller cut off, `status` checked no switch.

**Cause.** A controller learns of its replacement only from etcd, so a cut-off one went on reporting its view of the relays. `status` trusted the last one that claimed
to be active, and asked the last one that answered for the switches.

**Fix.** `/v1/health` has `ready`, and the metrics `controller_ready`. A controller that is not ready exports no view of the relays, and does not count for
`EpochwallNoActiveController`. `status` prefers an active controller that is ready, and asks that one for the switches.

**Rejected.** Clearing `controller_active`: etcd's recovery reads it while etcd is down.

**Second fix.** For the 2 s in which a controller notices the loss of etcd it is still ready, so `status` showed its view. `/v1/health` now has the sequence number of the newest log head that
the controller has seen, and `status` believes the highest. That needs no timeout.

**Cost.** `EpochwallNoActiveController` also fires while etcd has no quorum.

**Tests.** `test_a_cut_off_controller_is_the_only_reported_problem`, `test_status_ignores_a_replaced_controller_that_has_not_noticed_it` and `tests/e2e/alerts_test.yml`.
