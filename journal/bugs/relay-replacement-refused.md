# A relay's removal directly after an addition was refused

**Found by** an independent tester (a model), in the check that a new relay set has a reachable majority.

**Symptom.** On a healthy cluster, the removal got 409 "does not reach" in 17 of 20 tries.

**Cause.** The link to the added relay was still opening.

**Fix.** For 2 s after a change of the set, a removal that lacks a majority waits instead of being refused.

**Cost.** Such a refusal takes up to 2 s.

**Test.** `test_a_relay_is_removed_directly_after_another_was_added`.
