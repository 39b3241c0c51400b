# A standby's retransmitted SYN-ACK diverted an established connection

**Found by** an independent tester (a model). It was a regression of [the fix for a wipe in a handshake](core-one-wipe-strands-handshake.md).

**Symptom.** A standby's SYN-ACK was lost, and the preferred owner answered the retransmitted SYN. After the standby's retransmission,
the client's segments went to the standby, whose RST was delivered. The owners' numbers had to be within 1 MiB.

**Cause.** The standby's entry carried that SYN-ACK, which left an owner hint. A hint outranks the current entry for 1 MiB around its number.

**Fix.** The hint of a SYN-ACK matches only a segment that acknowledges exactly that SYN-ACK.

**Rejected.** No hint at all. If the client accepts this SYN-ACK while its last SYN went to another owner, that SYN's note would take the ACK.

**Cost.** If the SYN-ACK has data, the client's ACK needs an owner query. The late SYN-ACK still reaches the client, as the rules allow.

**Tests.** `SynAckRetransmissionTest.DoesNotDivertAnotherOwnersConnection`, and `AttractsItsAckAlthoughAnotherOwnerHasALaterSyn` for the rejected fix.
