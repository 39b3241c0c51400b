# An earlier connection's entry carried a first SYN-ACK

**Found by** the simulator, in seed 70772 of `collisions`. It was a regression of [the fix for a wipe in a handshake](bug-core-one-wipe-strands-handshake.md).

**Symptom.** A refusal had deleted both notes of a SYN. The first SYN-ACK was delivered nonetheless, and left no entry at the client.

**Cause.** The server's entry of an earlier connection had a number within 64 KiB, which sufficed to mark a retransmission.

**Fix.** One of the entry's two numbers must also match exactly.

**Cost.** If a restored entry has advanced past the handshake, it marks only the second retransmission.

**Test.** `SynAckRetransmissionTest.EarlierConnectionDoesNotCarryAFirstSynAck`.
