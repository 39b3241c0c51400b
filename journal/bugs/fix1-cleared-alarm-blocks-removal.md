# A dead member with an alarm could not be removed after another had cleared its own

**Found by** an independent tester (a model), in the fix of [operator-full-member-cannot-be-removed](operator-full-member-cannot-be-removed.md).

**Symptom.** `node remove` got 409, "runs an earlier release", and edits got 507.

**Cause.** A member deletes its `replay-barrier` key to clear its alarm, and cannot write it during another. The removal took the missing key for release 0.3.0.

**Fix.** That check is skipped during an alarm, when the controller removes the member itself.

**Test.** `test_a_dead_member_is_removed_after_another_has_cleared_its_alarm`.
