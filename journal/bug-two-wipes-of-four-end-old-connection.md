# With four hosts, two pauses and then two wipes end an old connection (open)

**Found by.** An independent tester (a model).

**Symptom.** Two holders paused for 1 s while a connection opened within a host. After both other switches were wiped,
an older connection within that host passed nothing.

**Cause.** With four hosts `GetMinHolderCount` is 1, so the waiting packet delists both paused holders.

**Fix.** None yet. A minimum of 2 was tried, and [blocked such
opens](bug-forwarding-two-dead-hosts-block-same-host-opens.md) while two hosts were down.

**Test.** `test_an_old_connection_survives_two_wipes_after_two_holders_paused`, expected to fail.
