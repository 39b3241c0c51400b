# A delayed request created the restore's lock again, and stopped edits

**Found by** an independent tester (a model).

**Symptom.** One etcd follower's disk stalled during a restore. After the restore had succeeded, edits stopped for over 5 s.

**Cause.** The request for the lock timed out at that follower and succeeded at another. The follower forwarded its copy later, when the condition "the lock is missing" held again.
Likewise, a delayed deletion could remove the next restore's lock.

**Fix.** An acquisition also compares and changes the key `last-restore`, so it succeeds at most once. A deletion compares the lock's value.

**Cost.** One more key, and two more reads for each restore. etcd refuses transactions above its quota, so there the deletion has no condition. At worst, that fails a later restore, which then changes nothing.

**Test.** `test_stalled_follower_does_not_create_the_lock_after_the_restore`.
