# A handover beside a descheduled worker lost entries, and the successor later hung

**Found by** an independent tester (a model), who stopped a worker with a locked shard. A ping waited in that shard's backlog and was delivered, but its entry was in no index of the successor.
40 s later the sweeper freed it, and spun in `Index::Erase` with the shard locked.

**Cause.** The running switch listed its unchanged pages, and only then judged the backlogs, which changed more pages. It listed its leases and its slow VMs' tenants too early in the same way.

**Fix.** The backlogs are judged before anything else is read. `Index::Erase` aborts for an absent slot, so that a restart rebuilds the index. That is one more comparison for each overflowed bucket.

**Test.** The simulator's profile `handovers`, in which the last input of each process waits in its backlogs.
