# A reconnection to a virtual IP's floating IP hung on the server's TIME_WAIT

**Found by** an independent tester (a model). A regression that no release had.

**How it showed.** The address had a standby, and no failover happened. A client reused a 5-tuple with a lower sequence number. Its RST for the server's challenge ACK went to the standby, and `connect()` hung.

**Cause.** A closed entry passed on every segment without an ACK.

**Fix.** [The search for the owner](floating-ip-former-owner-unreachable.md) keeps a RST that has the entry's exact number, and any segment whose 5-tuple no other owner has.

**Test.** `FloatingIpTcpTest.ResetEndsTheActiveOwnersTimeWait`.
