# After a wipe, a repeated SYN-ACK to a shared address was dropped on a reused tuple

**Found by** an independent tester (a model). It was a regression of [the SYN-ACK's check](core-syn-answer-reaches-previous-owner.md).

**Symptom.** An owner reused an unclosed tuple, its final ACK was lost, and the server migrated or was wiped. The connection hung.

**Cause.** The new handshake was not replicated, so the restored entry had the earlier connection's number.

**Fix.** A responder replicates a handshake that changes that number.

**Cost.** One push for such a handshake, which a connection within one host awaits.

**Limits.** A wipe before that push, or a replica from 0.2.0, still restores the earlier number. [The receiver then decides](core-one-wipe-still-hangs-handshake.md).

**Tests.** `ReusedTupleTest.RetransmittedSynAckPassesAfterAWipeIfItsOwnerReusedTheTuple` and
`test_a_repeated_syn_ack_passes_on_a_reused_tuple_after_a_migration`.
