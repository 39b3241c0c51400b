# After `delete-connections`, a UDP flow kept going to an owner that denies it

**Found by** an independent tester (a model).

**Symptom.** A blocked flow to a virtual IP's standby was deleted while its client kept sending. Later datagrams still went to the
standby and were denied, although the preferred owner allows them. Nothing was listed.

**Cause.** The client's switch deleted first. Its next query found the standby's entry and recorded a routing hint, which outlived
that entry by 180 s.

**Fix.** A datagram that only a hint routes asks that owner again once the hint is 250 ms old. The hint is erased if the owner has
no entry. A silent owner keeps it.

**Cost.** Such a flow waits one round trip every 250 ms while its owner sends nothing. A silent owner costs 250 ms once, then 20 ms.

**Second fix.** If the standby allowed the flow, a datagram before the standby's deletion still opened the new flow there, where it stayed.
So for 7 s after it deletes a flow that its VM opened to a standby, a switch takes no hint for that flow from that owner.

**Third fix.** That record was in private memory, so a restart during the deletion lost it. It is now a flag of the flow's tombstone,
which the sweeper keeps for those 7 s unless the tenant or the table is full.

**Limits.** A wipe or migration within the 7 s loses the tombstone. If the standby's switch deletes later than that, the deletion is reported as incomplete.

**Test.** `SharedUdpAddressTest.HintDoesNotOutliveTheOwnersEntry` and `FlowThatSendsDuringItsDeletionMovesToThePreferredOwner`.
For the third fix, `DeletedFlowLeavesTheStandbyDespiteARestart`.

**What remained.** `test_a_deleted_flow_leaves_the_standby_despite_a_restart` was still expected to fail, and its cause was never the lost record.
Its switch restarts between the deletion's announcement and the deletion, with the entry intact. It then deletes nothing, because
it has lost the announcement, which bounds how late a deletion may run. The deletion names it as unanswered,
and a repeat moves the flow. Not tried: keeping the announcements with the table.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. A flow that was opened to the address has no pin, and follows the active owner.
