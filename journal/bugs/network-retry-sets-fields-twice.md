# The retry of a large network's update set its other fields again

**Found by** an independent tester (a model), as a remainder of [an earlier fix](finished-network-update-runs-twice.md).

**Symptom.** A keyed `PUT` of `admin_state_up` and `port_security_enabled` was interrupted. Its retry undid the `port_security_enabled` that another client had set in between.

**Cause.** Each step, and each retry, applied the whole body.

**Fix.** Once a request has committed a step, it continues only the change of `admin_state_up`.

**Cost.** None.

**Test.** `LargeNetworkTest.ARetryOfAnInterruptedUpdateSetsItsOtherFieldsOnce`.
