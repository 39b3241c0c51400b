# One wipe hung a connection whose final ACK it lost

**Found by** an independent tester (a model).

**Symptom.** One end's switch was wiped between the SYN-ACK and the final ACK. The server, which speaks first, repeated its SYN-ACK, and each was dropped as `no_connection`.
The other end had its confirmed entry, and the client's first byte revived the connection.

**Cause.** A SYN-ACK was the only segment that one end's entry could not carry. `Outbound::TrySendSynAck` refused it without an entry, and `FindRequirement` ignored the sender's entry.

**Fix.** Either entry shows that the client opened the connection, so the verdict is that of any other segment. A first SYN-ACK still needs the notes of both ends.

- A sender without an entry, a note or a tombstone sends the SYN-ACK unverified. The receiver admits it only by an initiator's entry with that handshake's number, and never by its note.
- A sender whose entry already has the handshake marks the SYN-ACK as a retransmission. A receiver without an entry, a note or a tombstone then admits it by the sender's entry.

The simulator's check `an open left no entry` now excuses a receiver without an entry if the sender's switch got that SYN-ACK more than once.

**Cost.** A stray SYN-ACK crosses the underlay before it is dropped, as other stray segments do. A marked SYN-ACK has no send time or serial number.

**Limits.** A switch of 0.2.0 neither sets nor reads the mark, and admits an unverified SYN-ACK by its note too. The model in `tests/model` lacks both new cases.

**Tests.** `HandshakeWipeTest` and `test_a_repeated_syn_ack_passes_after_one_wipe`.
