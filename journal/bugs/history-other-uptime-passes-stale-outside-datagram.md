# After a migration, a denied datagram that had waited at a gateway passed as a reply

**Found by** an independent tester (a model).

**How it showed.** 50 denied datagrams waited for 0.8 s at a paused gateway. The VM opened those tuples and migrated to a host with another uptime, and got all 50.

**Cause.** The datagram's delay was compared with the entry's age, and a restored entry has its open time on the clock of another host or boot.

**Fix.** An entry's age is limited to that of its table. A restored entry is at least that old, whatever its open time says, and an entry that the table has created is not older.

**Cost.** If a gateway's pause spans a VM's migration or a wipe of its switch, and the VM's rules deny opens from the outside, the real replies that waited there are dropped too.

**Test.** `ExternalReplyOrderTest.DatagramThatWaitedAtAGatewayPassesOnlyByAnOlderTable`.
