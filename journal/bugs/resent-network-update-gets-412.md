# A network update that had taken effect got 412

**Found by** an independent tester (a model).

**Symptom.** A failover interrupted a conditional change of a large network's `admin_state_up`, and another write changed the network before the request was resent.
The client got 412, which says that nothing was changed, although ports had been.

**Cause.** The `If-Match` from before the steps held only while no other write had advanced the revision, and otherwise failed like any other.

**Fix.** A repeat of the interrupted request gets a 503 that says what happened.

**Cost.** None.

**Test.** `LargeNetworkTest.ARepeatAfterAnotherWriteDoesNotDenyTheEarlierSteps`.
