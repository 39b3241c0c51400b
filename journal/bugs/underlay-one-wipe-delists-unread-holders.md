# One reboot from an old state_dir discarded every replica

**Found by** an independent tester (a model).

**Symptom.** A wiped switch with an old policy cache delisted its three healthy holders unread while it loaded a large tenant.
The tenant's TCP connections ended, and a denied flow passed.

**Cause.** A port without its tenant's policy had no streams, so the planner found all ports restored and all holders filled.
It also ranked holders by the old cache for 200 ms.

**Fix.** Replication needs only the placement. A port is now restored, and fills new holders, while its tenant loads, and the
switch counts as restoring until it can serve the port. A port for which the table has no room keeps every removed holder as an
exception. No working holder is delisted while the ranking is outdated.

**Other options.** Stopping the planner during a preload would let one tenant delay the delistings for which others wait.

**Cost.** A switch reports that it is restoring for as long as it preloads a tenant that has a port there.

**Tests.** `ReplicaRetentionTest.HoldersThatChangeWhileTheTenantLoadsGetItsEntries`.
