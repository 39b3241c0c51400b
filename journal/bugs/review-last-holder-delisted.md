# A waiting packet delisted a host's last holders

**Found by** the audit, and shown on real processes by an independent tester (a model).

**Symptom.** With its only holder killed, another tenant's datagram made a host delist it. One wipe then ended every connection,
although the holder returned with its replicas. The audit also saw a host list one holder just after the controllers returned,
and a reversal wait for 1.6 s while another tenant's replica was filled.

**Cause.** The planner gave up failed holders whenever no replacement answered. A replacement stopped counting 1 s after its pong,
because a chosen candidate was not pinged again. And a holder counted as filled only for all ports at once.

**Fix.** One rule now applies to each port, for the host's holders and for exceptions: a failed holder goes only once two other
replicas of that port are filled. A cluster of up to four hosts needs one. A port that is not ready keeps the holder as an exception,
so it delays no other port. The host's list has the same minimum, except that a restore may abandon one of only two holders.
Candidates are pinged until they are listed. The controller refuses an empty list, which 0.2.0 switches still request. The audit
again reports every list that falls below two.

**Other options.** A minimum of one everywhere would fail the audit's check. A minimum of two everywhere would let one failed host of three block
the others. With two from four hosts up, a tester found that two failed hosts of four blocked the rest. Now the failure of half of a cluster of three or more blocks nothing
(`ReplicaRetentionTest.OpenSucceedsWithTwoOfFourHostsDown`).

**Cost.** Availability. Reversals and opens within one host wait while the host reaches fewer than two other switches (none, in a cluster of
two to four), until one returns, the operator delists the failed ones, or 10 minutes pass. Other connections are not affected.

**Tests.** In `DelistingTest`: `WaitingPacketDoesNotDiscardTheReplicasOfKilledHolders`, `ThreeDeadHoldersStayListedUntilTwoOthersAreFilled`,
`ReplacementIsListedFirstAfterAControllerOutage` and `ReversalDoesNotWaitUntilAnotherTenantsReplacementIsFilled`.
`PlacementWriterTest.HostCannotDelistItsLastHolder`.
