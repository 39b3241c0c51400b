# During an upgrade, a SYN-ACK reached a previous owner

**Found by** an independent tester (a model). It was a regression of [the fix for a wipe on a reused tuple](core-one-wipe-still-hangs-handshake.md).

**Symptom.** A second owner reused a tuple, and the server's switch lost the handshake to a wipe or migration. The SYN-ACK reached the first owner,
whose switch ran 0.2.0. Its RST had the server's next number, and was delivered.

**Cause.** With a restored entry of another connection, the sender left the comparison of the numbers to the receiver. Release 0.2.0 makes none.

**Fix.** It does so only for an owner that a query or a hint has selected, or that is the only one. Release 0.2.0 answers no query.

**Cost.** If the current owner's switch runs 0.2.0 or is silent, the SYN-ACK is dropped until the client retransmits its SYN or sends data.

**Limits.** A sender without any entry on the tuple still copies a SYN-ACK to the owners. By reading, a previous owner on 0.2.0 that retains
its own entry then gets it, as between two switches of 0.2.0.

**Test.** `test_a_syn_ack_does_not_reach_a_previous_owner_on_the_previous_release`.
