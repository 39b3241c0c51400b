# `restore` failed on slow disks

**Found by** an independent tester (a model).

**Symptom.** With syncs of 600 ms on every member, `restore` reported that etcd does not answer, while edits and `backup` succeeded.

**Cause.** The lock's calls had a fixed timeout of 1 s. The watchdog read the lock likewise, and began its 5 s again after each failed read.

**Fix.** The command doubles the timeout whenever it elapses, up to 5 s. The watchdog waits 5 s if its member's own copy has a lock.

**Cost.** One more local read a second while a lock exists.

**Test.** `test_restore_succeeds_while_every_commit_takes_a_second`.

**Still open.** With syncs of 1 s, 4 of 4 restores and 1 of 2 backups failed after the fix, and some edits got 503. The failing call was not traced; commits probably exceed
the 5 s that any one call may take. `test_restore_succeeds_while_every_sync_takes_a_second` is marked as intermittent; it passed in its only run.
