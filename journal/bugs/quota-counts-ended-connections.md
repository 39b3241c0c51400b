# The connection quota counted connections that had ended

**Found by** an independent tester (a model).

**Symptom.** Without any fault, a project far below its quota of live connections got `quota_exceeded` for up to 8 s.

**Cause.** Expired entries, entries of deleted ports and tombstones count until the sweeper frees them, and it visits a page every 8 s.

**Fix.** A port is marked when a port of its tenant is deleted, or when a lower bound of its entries' expiry passes. An open that finds no capacity waits if its tenant has a marked
port, or if tombstones are the cause. The sweeper then scans those ports ahead of their turn, and the packet is judged again. A tenant whose entries are all live is refused at once, as before.
A first version left out expired entries.

**Cost.** Nothing below the limits. At a limit, urgent passes take up to a fifth of a shard's time, and an open can wait 1 s for the round of another shard. A table that is full of
other tenants' expired entries can still refuse an open until the next round, 1 s later.

**Test.** `IsolationTest.EndedConnectionsUseNoQuota`, `IsolationTest.ExpiredConnectionsUseNoQuota`.

**Still open.** An open waits only for its own tenant's marked ports, and an urgent pass skips a tenant that may still use the table's reserve. So other tenants' ended entries
can refuse it for 1 s, or 8 s if those tenants are small. The untried fix: count the marked ports of the whole host, wait on `table_full` while there are any, and sweep them all while
the table is full. `IsolationTest.EndedConnectionsOfAnotherTenantFillNoTable` expects the failure.
