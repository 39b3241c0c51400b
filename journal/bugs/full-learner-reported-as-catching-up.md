# An etcd learner without disk space was reported as catching up

**Found by** an independent tester (a model).

**Symptom.** A member with under 192 MiB free stays a learner, but `status` and `node list` said that it was catching up, so an operator would wait.

**Cause.** Both see only etcd's learner flag, and named one of its two causes.

**Fix.** They name both, and refer to the member's log, which says which applies. They still cannot tell the two apart.

**Test.** `test_a_member_without_disk_space_stays_a_learner`.
