# With syncs of 150 ms or more, etcd elected no leader

**Found by.** An independent tester (a model).

**How it showed.** With every sync delayed by 200 ms, no leader was elected after the leader was killed, and edits got 503. No data was lost.

**Cause.** A vote is synced before it is sent, so it arrives after the candidate's election timeout of 100 to 200 ms.

**Fix.** A member that has had no leader for 4 s, and has synced three terms or votes meanwhile, restarts with a timeout of 2 s. Pre-vote keeps a partition from
causing such syncs. Its own disk need not be slow: a fast member with a short timeout would keep interrupting the election. Once a commit through each
member is fast ten or more times in a row, the members restart in turn with the configured timeout. systemd makes the restart; without it, the maintenance process
replaces etcd in the pid file.

**Cost.** With syncs of 600 ms, edits stop for about 25 s, most of it in the restart's own syncs. Until the members have returned to the short timeout, a failover takes 2 to 4 s.
A member that another supervisor runs does not restart, since nothing may start it again.

**Rejected.** A fixed timeout of 500 ms makes an ordinary failover take 0.5 to 1 s before any split vote, which breaks the promise that edits resume within 1 s. A longer timeout on one
member: a voter refuses votes for its own timeout, so it slows every failover that needs it.

**Test.** `test_members_with_slow_disks_elect_a_leader`. The expected-to-fail version delayed only etcd's process, which a restart escapes, and allowed an arbitrary 8 s. It now
delays the successor too, waits for the leader, and also requires an edit and the return to the short timeout. The restart by systemd has no test.

**A busy member restarted late or never.** A developer (a model) ran the test under CPU starvation, and members held dozens of failed elections without a restart. Each `/metrics` request that took over 1 s
discarded the count of syncs. A missing sample now keeps it, since the next sample's count of leader changes shows any leader in between. `CountsFailedElectionsAcrossMissingSamples` shows that.
With about nine clusters on three cores, 7 of 8 runs then elected a leader in time; before, 2 of 4 did, and none of 8 under more load. Four of the seven still failed later: two at the edit, and two at the return
to the short timeout, which needs consecutive commits of under 100 ms.

**Adapting before an election.** A member also restarts with the long timeout once its commits and its own syncs have taken over 100 ms for 5 s times its rank, with the leader last. One slow
member does not, because it prevents no election. `test_members_that_have_adapted_to_slow_disks_elect_a_leader_within_8_seconds` has the limit of 8 s again, with syncs of 600 ms.

**Rejected without a trial.** Pausing a candidate with SIGSTOP would stretch its timeout without a restart, because etcd counts ticks. A supervisor that died meanwhile would leave the database frozen.

**Still open.** If the leader fails before the members have adapted, the restart's own syncs make the outage. `test_edits_resume_after_the_etcd_leader_fails_with_slow_syncs` shows it, and is expected to fail. It passes with syncs of 1 ms.
The leader need not fail: with syncs of 250 ms on both followers it steps down for lack of an active quorum, and in 4 of 6 such runs an edit took over 3 s.

**A failed attempt.** Restarting after one failed election and 0.5 s, in place of three and 4 s. With syncs of 250 ms on both survivors and their successors, the first edit took 17.1, 19.2 and 20.3 s instead of 18.9, 19.9 and 20.0 s.
In one run of the unchanged code, 6.5 s went to the detection, 6 s to the wait for the other members, and 3.3 s from etcd's start to its first answer. That last part alone exceeds the test's 3 s, so no fix that restarts etcd can meet it.
