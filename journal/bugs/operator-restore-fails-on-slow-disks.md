# `restore` failed on slow disks

**Found by** an independent tester (a model).

**Symptom.** With syncs of 600 ms on every member, `restore` reported that etcd does not answer, while edits and `backup` succeeded.

**Cause.** The lock's calls had a fixed timeout of 1 s. The watchdog read the lock likewise, and began its 5 s again after each failed read.

**Fix.** The command doubles the timeout whenever it elapses, up to 5 s. The watchdog waits 5 s if its member's own copy has a lock.

**Cost.** One more local read a second while a lock exists.

**Test.** `test_restore_succeeds_while_every_commit_takes_a_second`.

**With syncs of 1 s,** 4 of 4 restores and 1 of 2 backups still failed. A trace of each call showed commits of 3 to 6 s, and three more causes:

- The command's store repeated its first barrier 60 times in 0.9 s and then began again, because a new process has seen no slow commit. Those 600 Raft
  entries made the commits slower than the 5 s that an attempt could take. A command now makes one attempt a second, each for 10 s.
- The lock's calls gave up after 10 s, most of which went to doubling the timeout. It now grows to 10 s before they give up.
- The watchdog ended the lock between two renewals. It now adds 8 times its own slowest read, up to 15 s.

With only the first change, 4 of 4 restores failed. With all, `test_restore_succeeds_while_every_sync_takes_a_second` passed 4 of 4 runs; it had failed before.
The cost: a paused member delays a command's first write by 1 s instead of 15 ms, and on slow disks a killed restore blocks edits for up to 15 s longer.

**Why that test takes two minutes.** Each restore took 52 to 63 s, in which a member synced its log 58 times. A restore makes about a dozen calls in sequence, and each waits for
several syncs, because the controllers' writes keep one in progress on every member. One call, a second read of the head, was unnecessary and is gone.
