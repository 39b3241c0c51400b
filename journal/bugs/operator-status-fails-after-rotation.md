# `status` called a healthy relay unreachable after a rotation

**Found by** an independent tester (a model).

**Symptom.** Within 5 s of `rotate certificates`, 2 of 116 calls of `status` exited with 1 and `relay is unreachable`.

**Cause.** A link whose certificate has been replaced is closed, and reopened after 50 ms. `status` sampled the active controller's links once.

**Fix.** If a relay is unreachable, `status` asks the controllers again after 0.5 s, and reports the relays that neither answer shows as reachable.
`/v1/health` and `controller_relay_up` still show the link's current state.

**Cost.** While a relay is down, `status` takes 0.5 s longer, and another 2 s if a controller is silent too. A relay that fails between the two queries is reported by the next call.

**Test.** `test_status_reports_only_a_relay_that_stays_unreachable`. Its controller is scripted, because a real gap is too short to hit reliably.
