# With four hosts, two pauses and then two wipes ended an old connection

**Found by.** An independent tester (a model).

**Symptom.** Two holders paused for 1 s while a connection opened within a host. After both other switches were wiped,
an older connection within that host passed nothing.

**Cause.** With four hosts `GetMinHolderCount` is 1, so the waiting packet delisted both paused holders.

**Failed attempts.** A minimum of 2 [blocked such opens](bug-forwarding-two-dead-hosts-block-same-host-opens.md) while two hosts were down.

A second attempt kept both holders listed, and let the open proceed with the third one's acknowledgement. The old connection survived, but a single wipe then
ended the new one: the two holders returned with replicas that counted as complete, so the restore abandoned the third, which was briefly down. That is worse, and
`ReplicaRetentionTest.ConnectionOpenedWithOneHolderSurvivesAWipeWhileThatHolderIsDown` now guards against it.

**Fix.** The host keeps the silent holder with the newer replicas. It delists the other, and lists it anew as a *placeholder*, whose replica is therefore empty.
It does not announce that listing until the placeholder answers, so the replica cannot become complete by a refill. With three listings, a restore abandons a holder only
after it has read two complete replicas, one of which must be the working holder's. So that holder's acknowledgement suffices for an open. No format or message changes.

**Cost.** The first such open takes a second placement epoch. If the host is wiped while both holders are still down, its new connections wait for one of them,
as they already did without the open.

**What remains.** Three copies of an old connection are left, not four. Keeping all four needs a mark in the placement format, which was not attempted.
A reversal, a deletion, excess tombstones or 5 minutes of silence still delist both holders. For the first three, the only alternative is to wait, because a
listed replica must not have a deleted entry. So does a later open on a new port, or after a restart, for which the placeholder does not count.
`test_an_old_connection_survives_two_wipes_after_a_reversal` is expected to fail.

The first version listed the placeholder anew in those two cases. A simulator patched to four switches showed, in 3 of 3,000 seeds, that the list in between let a
restore rely on the holder that had missed an open. In 2 of 3,000 seeds such a list still exists for 30 ms, because the placeholder fails first. Losing the connection then takes
a wipe of the host within that time, and a restore that reaches the silent holder but not the working one.
The committed simulator has five switches, and never lists a placeholder.

**Test.** `test_an_old_connection_survives_two_wipes_after_two_holders_paused`, and the cases of `ReplicaRetentionTest` that call `ShrinkToFourHosts`.
