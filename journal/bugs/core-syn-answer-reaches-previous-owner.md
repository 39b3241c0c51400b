# The answer to one owner's SYN reached the previous owner of the address

**Found by** an independent tester (a model), and further cases by reading.

**Symptom.** A second owner sent a SYN on the 5-tuple of a first owner's connection. An ICMP error that quoted the SYN went to the first.
So did a SYN-ACK or a refusal if the second had been disabled or deleted, or if a wipe had lost the SYN's note.

**Cause.** Any connection outranked a note, unless a segment acknowledged the SYN and its sender could receive. A SYN-ACK without a
note passed on any responder's entry, as a retransmission.

**Fix.** An error that quotes the SYN's number selects the note. A SYN-ACK or a refusal selects it even if its owner cannot receive.
Towards a shared address, a SYN-ACK without a note must acknowledge the entry's own number, within 64 KiB.

**Cost.** If a wipe loses the note of a SYN that reuses its own owner's tuple, the handshake waits for the SYN's retransmission.

**Not changed.** A challenge ACK is a segment of the first connection, and stays with its owner. Another owner would answer with a RST, so
that any SYN could end a live connection.

**Test.** `ReusedTupleTest.AnswerToASynDoesNotReachThePreviousOwner` and `IcmpErrorReachesTheOwnerWhoseSynItQuotes`.
