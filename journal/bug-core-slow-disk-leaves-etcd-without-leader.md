# With syncs of 150 ms or more, etcd elects no leader (open)

**Found by.** An independent tester (a model).

**How it showed.** With every sync delayed by 200 ms, no leader was elected after the leader was killed, and edits got 503. No data was lost.

**Cause.** A vote is synced before it is sent, so it arrives after the candidate's election timeout of 100 to 200 ms.

**Fix.** Not fixed by default. The timeout is now the setting `etcd.election_timeout_milliseconds`; with 500, edits resumed after 3.3 s in two runs of
two. etcd's timeout is fixed at its start, and every value fails at some latency. One of 500 ms would make an ordinary failover take 0.5 to 1 s before
any split vote, which breaks the promise that edits resume within 1 s.

**Cost.** None.

**Rejected.** Neither of these was built. A longer timeout on one member: a voter refuses votes for its own timeout, so it slows every failover that
needs it. Restarting leaderless members with a longer one: the process ID is etcd's, so without systemd nothing restarts it, and a one-way partition
would trigger it too.

**Test.** `ElectionTimeoutFollowsTheConfiguration` covers the setting. `test_members_with_slow_disks_elect_a_leader` is expected to fail.
