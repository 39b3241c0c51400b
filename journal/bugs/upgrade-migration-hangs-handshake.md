# During an upgrade, a migration can hang a handshake

**Found by** an independent tester (a model). It is the cost of [keeping SYN-ACKs from previous owners](syn-ack-reaches-previous-owner-on-old-release.md).

**Symptom.** A client on a switch of 0.2.0 reused a 5-tuple and lost its final ACK. The server migrated to an upgraded host, which dropped its retransmitted SYN-ACKs.

**Cause.** The restored entry is that of the first handshake, the client's address has a second owner (a router port), and 0.2.0 answers no owner query.

**What remained.** No code was tried. The sender could trust the one silent owner if all others answered that they have neither a connection nor a noted SYN, but an answer has no flag for the note.
The earlier fix stays, because its bug reset connections.

**Test.** `test_a_handshake_with_the_previous_release_survives_a_migration` was expected to fail.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. The restored pin routes the SYN-ACK.
