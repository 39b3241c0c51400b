# An exact RST after a retransmission left a live connection for 3 hours

**Found by** an independent tester (a model).

**How it showed.** A client sent two segments, repeated the first, and aborted. The connection was listed as `closing`, counted in dry runs, and kept the quota.

**Cause.** Every sent segment set the local VM's next sequence number, so a retransmission moved it back, and the RST looked stray.

**Fix.** The number moves back only by more than 16 MiB, as the acknowledged one does. That also covers keepalives, which had a check of their own, and the flow cache's numbers.

**Test.** `TcpTest.ResetAfterARetransmissionFreesBothEntries`.
