# A retransmitted SYN-ACK moved its connection to another owner

**Found by** an independent tester (a model). [The choice of the nearest SYN](break-syn-ack-reaches-other-owner.md) covered only the first SYN-ACK.

**Symptom.** Two owners had a SYN on one tuple, under 64 KiB apart. The server answered the higher one. Its retransmission, and all later data, went to the other owner.

**Cause.** The first SYN-ACK consumed its note. The second seemed to acknowledge Fast Open data of the remaining note, which outranked the entry.

**Fix.** If an entry shows that the VM has sent this SYN-ACK before, it selects a note only by acknowledging exactly that SYN.

**Cost.** One more pass over the key's entries for a SYN-ACK.

**Test.** `SynAckRetransmissionTest.DoesNotAnswerAnotherOwnersLowerSyn`.
