# While etcd was full, `status` reported a takeover that never happened

**Found by** an independent tester (a model).

**Symptom.** Two controllers "have not learned from etcd" that the third had replaced them.

**Cause.** During a space alarm every controller is active, to serve reads. `status` took each that the log's head does not name for a replaced one, and discarded its problem.

**Fix.** A controller that reports the lack of space keeps that problem. `node remove` names the members with an alarm; `status` does not.

**Test.** `test_a_member_without_disk_space_can_be_removed[True]`.
