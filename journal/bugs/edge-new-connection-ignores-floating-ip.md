# Connections from a fixed source port never began to use a new floating IP

**Found by** an independent tester (a model).

**Symptom.** A client that reconnected every second from port 700 kept its SNAT address for good.

**Cause.** A SYN reused the translation of any entry on its tuple, also of a closed connection or an unanswered SYN, and so renewed it.

**Fix.** If a floating IP or another block has superseded that entry's block, a SYN deletes the closed connection, or the SYN entry with another sequence number.
The open then waits until the holders have deleted it, as every change of a tuple's translation does. A live connection is left alone, since the SYN may be stray.

**What remains.** Until the VM's next SYN, the closed entry refuses the peer's opens on that tuple for up to 30 s. An entry that is only `closing` counts as live.

**Cost.** One comparison for a packet on the slow path of a tenant with public addresses.

**Test.** `SnatTcpTest.NewConnectionOnAFinishedTupleUsesTheFloatingIp`.
