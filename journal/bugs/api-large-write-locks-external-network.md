# One project's large write delayed every project's floating IPs

**Found by** an independent tester (a model).

**Symptom.** A project repeated a dry run of one floating IP and 4,900 ports. Another project's floating IPs, and the operator's edits of a shared address group, took 85 to 128 ms instead of 6.

**Cause.** A write that read an external network or a subnet pool took the exclusive lock of its project, usually `operator`.

**Fix.** Such reads share `kAddressPoolLock`, which only a change of an external network, its subnets or a pool takes exclusively. Each address, block and prefix has a lock of its own, which its allocation and its release take.
The index of allocations shows uncommitted changes, so an allocation skips the allocated and the locked addresses, and checks its choice again under the lock. Before it reports that none is left, it [waits for the writes that have allocated there](shared-pool-lock-starves-tenant.md),
because a dry run may hold the last one. The script's medians are now 4 ms for all three writes.

**Changed check.** `BackgroundAllocationExcludesAnotherProjects` required the wait itself. It now requires that the two projects get different addresses.

**Test.** `PublicAddressJobTest`. Two of its five tests guard what the former lock ensured, and passed before.
