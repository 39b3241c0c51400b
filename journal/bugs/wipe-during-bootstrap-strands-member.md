# A wipe during a bootstrap of two members left the other without a cluster

**Found by** an independent tester (a model), as a lead.

**Symptom.** Two members agreed on a token, and one was wiped before it started etcd. It then formed a cluster with the third. The first member
logged `cluster ID mismatch` without end, and `node list` said that the other two did not vote.

**Cause.** The maintenance process compares the member ID in the disk stamp with the one that a quorum lists. The stamp has no ID until etcd has served.

**Fix.** Until then it takes the ID from its own etcd's `/members`. The member is ended within seconds, and rejoins as a learner at its next start.

**Cost.** One local request every 3 s while a member has never served.

**Test.** `test_a_member_rejoins_after_its_only_peer_was_wiped_during_the_bootstrap`.
