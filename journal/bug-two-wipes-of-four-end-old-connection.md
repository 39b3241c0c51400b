# With four hosts, two pauses and then two wipes end an old connection (open)

**Found by.** An independent tester (a model).

**Symptom.** Two holders paused for 1 s while a connection opened within a host. After both other switches were wiped,
an older connection within that host passed nothing.

**Cause.** With four hosts `GetMinHolderCount` is 1, so the waiting packet delists both paused holders.

**Fix.** None yet. A minimum of 2 was tried, and [blocked such
opens](bug-forwarding-two-dead-hosts-block-same-host-opens.md) while two hosts were down.

A second attempt kept both holders listed, and let the open proceed with the third one's acknowledgement. The old connection survived, but a single wipe then
ended the new one: the two holders returned with replicas that counted as complete, so the restore abandoned the third, which was briefly down. That is worse, and
`ReplicaRetentionTest.ConnectionOpenedWithOneHolderSurvivesAWipeWhileThatHolderIsDown` now guards against it.

A third attempt (e121639 and 80b70d3) kept one silent holder, and listed the other anew with an empty replica, so that a restore had to read the working one. The test
passed, but a reversal, a deletion or a restart still delisted both. In a simulator patched to four switches, 2 of 3,000 seeds also had, for 30 ms, a list with which one wipe
and one unreachable holder would end a new connection. That takes fewer faults than this bug, and needed an exception to the rule of two acknowledgements, so it was undone.

A fix needs the log to mark a listing whose replica is kept, but counts neither as an acknowledgement nor as complete. That changes the placement format, and was
not attempted. Exceptions cannot serve as the mark, because all holders of a migrated port are exceptions.

**Test.** `test_an_old_connection_survives_two_wipes_after_two_holders_paused`, expected to fail.
