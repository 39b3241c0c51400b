# `connect()` hung after crossed SYNs, with SYN cookies

**Found by.** An independent tester (a model), as a lead. A packet capture in both VMs of the tester's load, with
paused switches, showed it 58 times in 40 s.

**Symptom.** A VM abandoned its SYN, and its listener answered two SYNs of the other VM with cookies. The other VM had
read the abandoned SYN and was in SYN-RECV. Its SYN-ACKs were dropped as `no_connection`, so no RST ever answered them.

**Cause.** Both ends became responders, and then only the note of a received SYN that is marked as a simultaneous open admits a
SYN-ACK. The answer to the earlier SYN deleted the sent SYN's note without setting that mark, or the later SYN cleared it.

**Fix.** Any SYN-ACK of the local VM sets the mark while both notes exist, and a note inherits it from the one that it replaces.
Admitting every SYN-ACK between two responders was rejected: after a lost note, it would keep a stale orientation.

**Cost.** A tuple that is reused while such a note exists keeps a note, and its entry is established one segment early.

**Test.** `TcpTest.SimultaneousOpenWithAnAbandonedSynIsReset`.
