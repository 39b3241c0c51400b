# An earlier connection's entry carried a first SYN-ACK

**Found by** the simulator, in seed 70772 of `collisions`. It was a regression of [the fix for a wipe in a handshake](core-one-wipe-strands-handshake.md).

**Symptom.** A refusal had deleted both notes of a SYN. The first SYN-ACK was delivered nonetheless, and left no entry at the client.

**Cause.** The server's entry of an earlier connection had a number within 64 KiB, which sufficed to mark a retransmission.

**Fix.** One of the entry's two numbers must also match exactly.

**Cost.** If a restored entry has advanced past the handshake, it marks only the second retransmission.

**What remained.** An independent tester (a model) found that the retransmissions of that SYN-ACK still arrive. `TrackSynAck` stores the dropped one's number
in the entry, which then matches exactly. The rules allow the packet, so no verdict is wrong. Storing the number only in an unused copy was considered
and not tried: a handshake whose note was overwritten needs it, or the entry would judge the new connection's RST by the earlier one's number.

**Test.** `SynAckRetransmissionTest.EarlierConnectionDoesNotCarryAFirstSynAck`. `test_an_earlier_connection_carries_no_repeated_syn_ack` was expected to fail.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. A SYN-ACK counts as a retransmission only if the entry has recorded its noted handshake.
