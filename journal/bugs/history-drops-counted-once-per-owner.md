# `drops` counts one segment once for each owner of its address

**Found by** an independent tester (a model).

**Symptom.** After `delete-connections`, 100 TCP segments to an address with three owners counted as 300 `no_connection` drops.

**Cause.** If no owner's answer shows the connection, `SendToOtherOwners` sends a copy to up to 16 more owners. Each counts its refusal.

**Fix.** Every copy but one has the entry ID 2, and its receiver does not count a refusal. The counted copy is that of the owner whose
answer has the nearest numbers, so a segment that this owner delivers is no drop. If no answer shows a connection, it is the first copy.
If the counted owner gets no copy, the sender counts. The same copies are sent as before, and no verdict reads the mark.

**Cost.** Up to two hash lookups and a pass over the answers for a TCP segment without an entry. Release 0.2.0 ignores the mark and counts its copies.

**Not chosen.** Sending no copy to an owner that has denied having the connection. An answer is reused for 250 ms, and says nothing
about a noted SYN, which admits a RST or a challenge ACK. That would lose packets to correct a count.

**What remained.** A later fragment has its ports in that field, and no flag is free, so each owner still counts it. By reading, a segment also counts
once if the owner that delivers it is not the counted one: it was silent, has only a noted SYN, or tied with another.
An exact count there needs a report from every owner.

**Test.** `test_a_segment_to_several_owners_counts_as_one_drop`, `SharedTcpAddressTest.SegmentWithoutAConnectionIsOneDrop` and
`LostOwnerTest.SegmentThatOneOwnerReceivesIsNoDrop`. `test_a_fragment_to_several_owners_counts_as_one_drop` was expected to fail.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. No packet is copied.
