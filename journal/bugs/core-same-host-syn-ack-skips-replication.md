# Within one host, a retransmitted SYN-ACK was delivered before any holder had an entry

**Found by** an independent tester (a model). It was a regression of [the fix for a wipe in a handshake](core-one-wipe-strands-handshake.md).

**Symptom.** A client migrated to the server's host after its SYN, while the holders were silent. The retransmitted SYN-ACK opened a connection that one wipe ended.

**Cause.** Only the receiver's entry awaited replication, and this receiver had none.

**Fix.** For a receiver on its own host, the sender marks a SYN-ACK as a retransmission only once its entry is replicated.

**Cost.** Such a handshake waits for the first retransmission after the holders answer.

**Test.** `SynAckRetransmissionTest.NeedsAReplicatedEntryWithinOneHost`.
