# If etcd took over 0.9 s to commit, every edit got 503

**Found by.** An independent tester (a model).

**How it showed.** With syncs of 1 s, etcd committed, but the controller acknowledged nothing and sent it 20 copies of each write a second.

**Cause.** A write was taken for dropped after 18 attempts 50 ms apart, and later answers were discarded. Barriers and takeovers had the same limit.

**Fix.** Once two consecutive writes have been slow, each write is sent once and awaited for the whole 5 s. The first fast answer ends that.

**Cost.** While etcd is that slow, a dropped write is repeated only when a new leader is seen, or after 5 s.

**Rejected.** Reacting to one slow answer: a single pause would have slowed the next failover. Waiting twice the last latency: commits varied by more
than that, and half of the edits still failed.

**Test.** `test_etcd_slow_commits.py`, which delays etcd's answers.
