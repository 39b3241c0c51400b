# A cut-off gateway lost most of an allowed hairpin flow during edits (partly open)

**Found by** an independent tester (a model). [The fix for two epochs](known-hairpin-two-epochs.md) caused it, and it was never released.

**How it showed.** With an edit every 50 ms, 2,426 of 2,509 datagrams were lost as `lease_expired`.

**Cause.** A packet that crossed an edit of its receiver waited 2 s for an answer that the gateway was too old to give. The later ones waited behind it, and crossed further edits.

**Fix.** A later packet of the same flow, source port and orientations that has a common epoch answers the query for the earlier ones. Unlike a packet that only has the same address, it cannot be from the address's next owner.

**What remains.** If no such packet follows within 2 s, the one that crossed the edit is lost. The gateway would have to pass the query on to the sender's host.

**Test.** `HairpinTest.LaterPacketAdmitsOneThatCrossedAnEditBehindACutOffGateway`.
