# An etcd member with a full disk could not be removed

**Found by** an independent tester (a model).

**Symptom.** A member raised its space alarm and died. `node remove` got 507 until its timeout, and every edit got 507 for good.

**Cause.** A removal began by writing the key `removed/NODE`, which the alarm refuses. The others clear a member's alarm only once they no longer list it.

**Fix.** If the member has an alarm, the controller first takes it out of etcd's membership, which an alarm allows, and answers 202. The others then clear
the alarm, and the command's next request writes the key. That also moves a running member off a disk that is too small, unless another member has an alarm
too, as at the quota, where the removal would not help. A 507 now names the members with an alarm.

The member that clears an alarm deletes its `replay-barrier` key for a second, which looks like release 0.3.0. So a name that etcd no longer lists skips that check.

**Rejected.** Clearing the alarm from the controller, so that the key can come first. That needs the replay barrier's protocol in a second place, and a running member raises it again.

**Test.** `test_a_member_without_disk_space_can_be_removed`, for a dead and a running member.
