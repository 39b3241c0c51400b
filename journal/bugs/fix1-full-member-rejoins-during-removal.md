# A full etcd member rejoined during its removal

**Found by** an independent tester (a model), in the fix of [operator-full-member-cannot-be-removed](operator-full-member-cannot-be-removed.md).

**Symptom.** Restarted after 50 ms, as by the packaged unit, the member joined again before its `removed/` key was written, and raised a new alarm.

**Cause.** A learner asked for its promotion whatever its disk's free space.

**Fix.** With under 192 MiB free it stays a learner, and logs why. The key can then be written, and any member removes it. A member that is added on a small
disk therefore no longer stops every edit.

**Test.** `test_a_member_without_disk_space_stays_a_learner`.
