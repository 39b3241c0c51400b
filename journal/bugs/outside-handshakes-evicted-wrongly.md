# The limit on unfinished handshakes from the outside evicted the wrong ones

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** The list of handshakes kept those that had completed, so ordinary opens evicted an unfinished one, and an old record evicted a newer handshake on its 5-tuple. Its connection then hung.
A restart lost the list, so earlier handshakes were never evicted. With a small quota, a flood across two restarts refused all opens for 120 s.

**Fix.** A record has its SYN's number, and finished records are removed before an unfinished handshake is evicted. Each SYN scans four pages for an earlier process's handshakes, until the table has been read once.
A SYN that replaces another on its 5-tuple counts as an open.

**Test.** `FloatingIpTcpTest.CompletedHandshakesEvictNoUnfinishedOne` and `HandshakesFromBeforeARestartMakeRoomToo`.
