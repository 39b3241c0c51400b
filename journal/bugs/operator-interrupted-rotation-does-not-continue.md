# A rotation that was interrupted in its last step did not continue

**Found by.** An independent tester (a model).

**Symptom.** Each repeat exited with 3, and the nodes kept trusting the old authority.

**Cause.** The key files were already final, so the repeat counted as a new rotation.

**Fix.** A file in `secrets/` exists from before the second step until the last has been applied, for all three kinds of
key. A repeat first starts an etcd member that the interruption left stopped.

**Alternative.** Reloading the nodes at the start of every call would repair them, but then rotate a second time.

An independent tester (a model) then repeated the command while that member was still exiting, which left it stopped. A repeated
`rotate ca` of a local cluster now waits 5 s for such exits (`test_a_rotation_continues_while_a_member_is_still_exiting`).

**Test.** `test_a_rotation_continues_after_an_interrupted_last_step` in `tests/e2e/test_rotation_recovery.py`.
