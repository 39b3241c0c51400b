# One damaged etcd disk kept `up` from ever starting a cluster

**Found by.** An independent tester (a model).

**How it showed.** With one member's WAL damaged, every `up` failed and stopped all nodes again.

**Cause.** A failed start was recorded only beside a serving member, and `up` starts all three together. `up` also took any start of a stopped cluster
for a first start, which it undoes.

**Fix.** Every start is recorded. After a failed one with no serving member, etcd runs in a child process, so the member outlives it and rejoins once
the others have a quorum. `up` starts an exited member once more, as systemd does, and stops nodes only if the cluster has never formed.

**Cost.** A member that was killed before its first quorum starts etcd twice.

**Rejected.** Waiting for the others whenever the last start did not finish: after a power loss during a start, all three would wait.

**Test.** `test_up_recovers_a_member_with_a_damaged_raft_log`, `test_failed_up_of_an_existing_cluster_stops_no_node`.
