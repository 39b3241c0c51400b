# A TCP Fast Open connection never opened once its SYN was repeated

**Found by** an independent tester (a model).

**Symptom.** After one lost SYN-ACK, a migration, or a switch's outage of 1.3 s, the client stayed in SYN-SENT. Every SYN-ACK was dropped as `no_connection`.

**Cause.** A SYN-ACK could acknowledge only as much data as the noted SYN had. Linux repeats such a SYN without its data, which replaced the note.

**Rejected.** Keeping the larger size. A wipe or a migration loses the first note, and the repeated SYN looks like any other.

**Fix.** A SYN-ACK may acknowledge up to 65,535 bytes. This changes the design's rule that it acknowledges the noted SYN exactly.
The note's verdict still decides, and only the port that the SYN was sent to can answer. That port has seen the number, so the exact check kept nothing from it.
The SYN-ACK of an earlier connection is still refused, unless its number falls into that range.

**Cost.** That chance is 1 in 65,536 for random numbers. The client then answers with a RST, and repeats its SYN.

**Test.** `test_syn_ack_may_acknowledge_data_that_the_repeated_syn_lacks`. `TcpTest.SynAckMustAcknowledgeTheSynOrItsData` now checks the new bound.
