# One project's large write delays every project's floating IPs (open)

**Found by** an independent tester (a model). The test is `api-large-write-locks-external-network` in tests/open_bugs.

**How it shows.** A project repeats a dry run of one floating IP and 4,900 ports. Another project's floating IPs, and the operator's edits of a shared address group, take 85 to 128 ms instead of 6.

**Cause.** A write that reads an external network takes the exclusive lock of that network's project, usually `operator`, until it ends (`RowStore::LockForRead`).

**Design, not built.** A lock for each external network would free the shared groups, if every write of its subnets and quarantines took that lock too.
It would not free other projects' floating IPs. Background writes, dry runs too, change rows in place and hide them from others, so two of them would choose the same free address.
That needs a lock for each address, and an allocation that skips the locked ones.
