# A reversal waited for a departing holder that had no replica

**Found by** the developers, as the remainder of [an earlier fix](reversal-stalls-after-restart.md).

**Symptom.** With a change of holders uncommitted and a majority of the relays down, reopening a tuple in reverse waited for the relays if

- the departing holder was wiped;
- the host got a committed delisting together with a later, uncommitted change;
- or the host restarted, and the port had over 14 listings.

**Cause.** In the first two cases the host awaits a holder that has no replica, and such a switch ignored its messages. In the third, a saved placement had room for 14 listings.

**Fix.** A switch without a replica of the port, or with only an empty one under a later listing, rejects an open and names its host. If the host's newest placement ends that
listing, it takes this for the deletion of every entry. Like any answer, it [counts for under 2 s](replicas-not-refilled-while-host-is-down.md). The holder still counts as silent, and as no replica.
Other holders' rejections are ignored: a port's former host must stay fenced by the holders that its successor has read. A saved placement takes as many rows as it needs.

**Cost.** Such a reversal takes up to four round trips. A holder of version 0.2.0 does not answer, nor does a wiped one that reaches no relay, since it does not know its number.

**Tests.** `test_a_reversal_does_not_wait_for_a_wiped_departing_holder`, `SavedPlacementsTest.KeepsAnyNumberOfListingsAcrossRestarts`, and in `DelistingTest`:
`ReversalDoesNotWaitForAWipedDepartingHolder` and `ReversalDoesNotWaitIfACommittedDelistingArrivesWithAnUncommittedOne`.
`HostLearnsOfACommitFromTheDepartedHolder` now loses the rejections, so that it still depends on the pong.
