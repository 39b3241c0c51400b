# A simultaneous open with a late SYN lost a repeated SYN-ACK

**Found by** the simulator: `--profile workers --replay 120003585`.

**Symptom.** Both VMs sent a SYN. One VM's SYN-ACK overtook its SYN, and the other VM read the SYN first and answered it. A retransmission of the first SYN-ACK was then
dropped as `no_connection`.

**Cause.** The first SYN-ACK had replaced the note of the local SYN with an opener's entry, so the late SYN was not marked as a simultaneous open. The local SYN-ACK reversed that
entry. Until the holders have deleted it the end has none, and only that mark lets a SYN-ACK pass.

**Fix.** `CompleteHandshake` also sets the mark when the local SYN-ACK has the number of the SYN that opened the entry. Holding the received SYN-ACK until the reversal ends
was considered; it would wait for a silent holder without need.

**Cost.** One comparison for each SYN-ACK that finds an entry.

**Test.** `TcpTest.SimultaneousOpenWithALateSynPassesASynAckDuringTheReversal`, which failed in all six variants before.
