# After a wipe, a RST missed the owner that had the connection

**Found by** an independent tester (a model).

**Symptom.** 24 owners of an address each had a connection, and the server's switch was wiped before replication. Its RSTs reached only 17.
Later fragments missed the others too, and a RST followed an outdated restored entry.

**Cause.** A RST caused no owner query. A hint matched only an acknowledgement number, which a bare RST and a later fragment lack.
The fallback sends to 16 other owners.

**Fix.** A RST asks the owners like any segment. Without an ACK, its hint holds for its own sequence number alone. Later fragments follow the
hint if their first fragment did.

**Cost.** Such a RST waits one round trip.

**Test.** `ReusedTupleTest.ResetsAndFragmentsWithoutAnEntryReachTheLastOfManyOwners` and `ResetReachesTheCurrentOwnerIfEveryHolderLagged`.
