# The connection quota counted connections that had ended

**Found by** an independent tester (a model).

**Symptom.** Without any fault, a project far below its quota of live connections got `quota_exceeded` for up to 8 s.

**Cause.** Expired entries, entries of deleted ports and tombstones count until the sweeper frees them, and it visits a page every 8 s.

**Fix.** A port is marked when a port of its tenant is deleted, or when a lower bound of its entries' expiry passes. An open that finds no capacity waits if its tenant has a marked
port, or if tombstones are the cause. The sweeper then scans those ports ahead of their turn, and the packet is judged again. A tenant whose entries are all live is refused at once, as before.
A first version left out expired entries.

**Cost.** Nothing below the limits. At a limit, urgent passes take up to a fifth of a shard's time, and an open can wait 1 s for the round of another shard. An entry that has expired since the
last round counts until the next, 1 s later.

**Test.** `IsolationTest.EndedConnectionsUseNoQuota`, `IsolationTest.ExpiredConnectionsUseNoQuota`.

**Other tenants' entries.** At first an open waited only for its own tenant's marked ports, and an urgent pass skipped a tenant that could still use the table's reserve. So other tenants' ended entries
refused it for 1 s, or 8 s if those tenants were small. On `table_full` an open now waits while any port of the host is marked, and a pass sweeps every marked port while the table is full.
`IsolationTest.EndedConnectionsOfAnotherTenantFillNoTable` failed before.
