# An etcd member that never joined kept the others from starting

**Found by** an independent tester (a model).

**Symptom.** After `node add etcd` for a machine that never started, with one member down, a restarted member did not start etcd. Edits got 503.

**Cause.** It waited for a majority of the configuration's four members, not of etcd's three voters.

**Fix.** An unreachable member counts only if a running one lists it as a voter or, if none runs, if it has ever published a stamp counter. That needs no new field on disk. The check for a damaged database had the same mistake, and now counts etcd's voters; that change has no test of its own.

**Limit.** A single member still waits for an added second one. Its own disk cannot show whether that one has joined since a snapshot, and starting alone would then form a second cluster (`test_a_single_member_restarts_without_a_second_that_never_joined`, expected to fail). The repair of a majority of lost disks still needs every configured member.

**Test.** `test_a_member_that_never_joined_does_not_enlarge_the_majority`.
