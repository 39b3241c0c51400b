# With four hosts, two pauses and then two wipes end an old connection

**Found by.** An independent tester (a model).

**Symptom.** Two holders paused for 1 s while a connection opened within a host. After both other switches were wiped,
an older connection within that host passed nothing.

**Cause.** With four hosts `GetMinHolderCount` is 1, so the waiting packet delists both paused holders.

**Fix.** If only opens wait, and under two other holders are filled, the host asks to *renew* the port's listing. The renewal is an exception with a new epoch and `kept_since`.

- The holder keeps its replica and marks it incomplete. It answers for the new listing only after that, so no restore abandons the working holder for it.
- The process that saw the renewal opens connections without that holder, until it reaches the holder or announces the listing, which allows a copy.
  Until then the replica cannot become complete. After a restart, or another silence, the host needs another renewal.
- Deletions still wait for the holder, so its replica is never stale. Every restore reads it.
- Delisting the exception never brings back the host's older listing, under which the replica may still count as complete.
- Version 0.2.0 sees an ordinary new listing, and as a holder discards the replica. A switch asks only once a controller has stored its `known_listing`, and [adds a fallback](old-controller-ignores-renewal.md).

**Cost.** Each port waits for its own renewal, which takes about 0.3 s and a controller; one delisting served all ports. If the host too is wiped while two of its three holders are still
down, new connections wait for one of them, as they do without such an open.

**Limit.** A wait for a deletion, as in a reversal, still delists the silent holders, as do 5 minutes of silence. A replica that has missed a deletion could restore the wrong opener.
That is limit 4 of docs/guarantees.md.

**Failed attempts.** A minimum of 2 was tried, and [blocked such
opens](forwarding-two-dead-hosts-block-same-host-opens.md) while two hosts were down.

A second attempt kept both holders listed, and let the open proceed with the third one's acknowledgement. The old connection survived, but a single wipe then
ended the new one: the two holders returned with replicas that counted as complete, so the restore abandoned the third, which was briefly down. That is worse, and
`ReplicaRetentionTest.ConnectionOpenedWithOneHolderSurvivesAWipeWhileThatHolderIsDown` now guards against it.

A third attempt (e121639 and 80b70d3) kept one silent holder, and listed the other anew with an empty replica, so that a restore had to read the working one. The test
passed, but a reversal, a deletion or a restart still delisted both. In a simulator patched to four switches, 2 of 3,000 seeds also had, for 30 ms, a list with which one wipe
and one unreachable holder would end a new connection. That takes fewer faults than this bug, and needed an exception to the rule of two acknowledgements, so it was undone.

**Tests.** `test_an_old_connection_survives_two_wipes_after_two_holders_paused`, `ListingRenewalTest`, and `PlacementTest.RenewedListingKeepsItsFirstEpochAndIsNeverUndone`.
