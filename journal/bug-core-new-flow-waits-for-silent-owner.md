# A new UDP flow waits for a silent owner of its address (open)

**Found by** the developer (a model), as a cost of [asking the owners](bug-shared-address-wrong-owner-after-entry-loss.md).

**Symptom.** Within 6 minutes of a start, migration or deletion, a flow's first datagram waits 250 ms if an owner's switch is down or
runs 0.2.0. Later flows wait 20 ms.

**Cause.** The switch cannot tell a new flow from one whose entry it has lost, nor a dead owner from a slow one.

**Fix.** None. Any shorter wait sends a lost flow's datagram to the wrong VM whenever its owner answers late, and the flow stays there.

**Test.** `test_a_new_flow_does_not_wait_for_a_standby_that_is_down`, expected to fail.
