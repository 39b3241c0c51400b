# One wipe hangs a connection whose final ACK it loses (open)

**Found by** an independent tester (a model).

**Symptom.** One end's switch was wiped between the SYN-ACK and the final ACK. The server, which speaks first, repeated its SYN-ACK, and each was dropped as `no_connection`.
The other end had its confirmed entry, and the client's first byte revived the connection.

**Cause.** A SYN-ACK is the only segment that one end's entry cannot carry. `Outbound::TrySendSynAck` refuses it without an entry, and `FindRequirement` ignores the sender's entry.

**Fix.** None was tried yet. Either entry implies that the client opened the connection, so the verdict would be right. The risk is a first SYN-ACK whose note is lost:
it would complete a handshake that only one end records, where today the VM repeats its SYN.

- A sender without an entry, a note or a tombstone can send the SYN-ACK unverified. The receiver must then admit it only by its entry, and never by its note.
- A receiver without an entry, a note or a tombstone can admit it by the sender's entry, if the header marks it as a retransmission. The simulator's check
  `an open left no entry` and the model would have to allow that.

**Test.** `test_a_repeated_syn_ack_passes_after_one_wipe`, expected to fail.
