# A SYN-ACK of a simultaneous open was dropped on a reused 5-tuple

**Found by.** The simulator: `collisions` seeds 521 and 828.

**Symptom.** One of the two SYN-ACKs was dropped as `no_connection`. The handshake still completed.

**Cause.** The SYN-ACK overtook its sender's SYN, replaced the note of the local SYN, and waited for its pin's holders. The local VM then answered the SYN, which
reversed the entry. That is recognised as a simultaneous open only if the entry is not established, and an earlier connection had established this one.

**Fix.** The entry's recorded handshake identifies the local SYN too.

**Test.** `SimultaneousOpenWithALateSynOnAnEstablishedEntryPassesASynAckDuringTheReversal`, and those two seeds.
