# After a disaster recovery, one old etcd disk overwrote the two current ones

**Found by.** An independent tester (a model).

**How it showed.** A member started with its disk from before the loss of every disk. It won an election, and its snapshot replaced five acknowledged
edits.

**Cause.** Every bootstrap used the same token, so etcd's cluster and member IDs repeated. Terms and stamp counters restarted at 1, so the old disk
looked newest.

**Fix.** Three changes:

- The members agree on a random token before they form a cluster (`bootstrap.h`), so etcd itself refuses the members of an earlier one. They form none
  while a reachable member has data, which also guards against an early copy of one machine's directory.
- The new cluster's counters start at the wall-clock time in nanoseconds, so an old disk is outdated even when no member serves, and cannot mark the
  current ones outdated.
- A member whose ID a quorum no longer lists rejoins at its start. If it is running, its maintenance process ends it.

**Cost.** Forming a cluster takes a few survey rounds of 100 ms, or 3 s if a member is missing, which then joins as a learner. Ordering two clusters'
disks without a quorum assumes that the clock at a bootstrap is later than at the previous one. The stamp's format is unchanged.

**Rejected.** Counters alone: they do not stop an old member that never restarts. A token in the marker file: operators create it with `touch`.

**Test.** `test_a_disk_from_before_a_bootstrap_rejoins`, `test_a_member_that_outlives_its_cluster_ends_and_rejoins`.
