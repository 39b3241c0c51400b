# A member stayed down after etcd had panicked on its disk

**Found by** the developers (models), as K26.

**Symptom.** etcd 3.4 panics at its start after a defragmentation during a snapshot, or after a rollback of under 1 s. `node start` and `node restart` then
failed, and left the member stopped.

**Cause.** The member [rejoins at its next start](../etcd-member-recovery.md#a-rollback-of-less-than-a-stamp-interval), which only systemd and `up` made.

**Fix.** Every command that waits for a member that it has started makes that start once. The panic after a rollback comes at the leader's first heartbeat, so
`node start` also waits up to 1 s for a leader. The panic itself remains: it keeps a wrong database from serving. `node start --no-wait` may return before it.

**Rejected.** A restart by the maintenance process. It is etcd's child, and cannot tell a panic from an operator's kill.

**Cost.** Without a quorum, `node start` of a member takes 1 s longer.

**Tests.** `test_a_rollback_within_one_stamp_interval_rejoins_at_the_next_start` and `test_a_member_that_installs_a_snapshot_while_defragmenting_recovers`, which no longer make
the second start themselves.
