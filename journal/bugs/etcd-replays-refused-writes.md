# A killed etcd member applied writes that a space alarm had refused

**Found by** `test_a_full_database_is_defragmented_during_backups_and_a_rejoin`, on an idle machine with 32 cores. On three busy cores it passed.

**Symptom.** `restore` reported that its lock had expired. A member's log had `a write has revision 2239 here and 2241 on etcd-2`: the lock had
another `create_revision` on that member.

**Wrong guess.** The two commits before the failure, which changed the election timeout and the restore, were blamed. Neither is involved.

**Cause.** etcd 3.4 stores the index of its last applied entry only when a key changes or it takes a snapshot, but stores the alarms at every commit. A member that is killed
within about 100 ms of an alarm's end can therefore replay the alarm's entries without the alarm. It applies the puts that the others refused. If one of them replaces `head`, it skips every later
edit until the comparison of revisions ends it. That comparison needs a majority with the right revisions, which a power loss need not leave.

**Fix.** The controllers and the members propose no put while they know of an alarm: a controller asks for the member's status first. The first puts of an alarm, and those of commands or of
release 0.3.0, still enter the log. So a member deletes a key of its own just before it clears its alarm, and no replay starts before that.

**What remains.** etcd cannot make the deletion and the alarm's end one entry. A put of a command or of release 0.3.0 that arrives in the millisecond between them, followed by a kill within 100 ms,
still damages that member, which then rejoins as before.

**Cost.** During an alarm each write attempt has one more round trip, and one Raft entry less.

**Tests.** `tests/e2e/etcd/test_etcd_alarm_replay.py` has one for each half. Both failed without the fix, with the same log message.
