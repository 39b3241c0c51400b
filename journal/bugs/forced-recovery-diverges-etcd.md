# A forced etcd recovery gave the members different databases

**Found by** an independent tester (a model).

**Symptom.** Two disks were lost, and the surviving follower had been killed. After its start with `ETCD_FORCE_NEW_CLUSTER`, the rejoined members lacked its last writes.
They outvoted it, so the only complete disk was discarded, and `backup` failed. It needed a cluster without a Raft snapshot, as in its first 2,000 entries.

**Cause.** etcd does not sync a new commit index alone, but applies the entries to its database. A forced start truncates the log at the stored index. Learners replayed that log.

**Fix.** The forced start writes barriers until one is applied and etcd has taken Raft snapshots. Learners then copy the database.

**Cost.** A forced start makes a few more writes, 20 ms apart.

**Test.** `test_members_get_the_database_of_a_killed_and_forced_follower`, which failed without the fix.
