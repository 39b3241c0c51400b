# A connection from the outside hung if its SYN got two different SYN cookies

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** The entry keeps only the last SYN-ACK's number, and every segment that acknowledged the first was dropped as forged.

**Fix.** A segment that directly follows the SYN reaches the VM, which can verify its cookie. It still establishes nothing: only the VM's data, or its acknowledgement of data, does. So a flood's handshakes are evicted as before.

**Test.** `FloatingIpTcpTest.ClientMayAcknowledgeAnEarlierSynAck`.
