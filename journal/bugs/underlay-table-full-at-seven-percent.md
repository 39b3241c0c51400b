# With many ports, a nearly empty table refused connections

**Found by** an independent tester (a model).

**How it showed.** With `max_connections` at 10,000 and 400 ports on each of four hosts, about 113 of 1,600 flows got `table_full`,
at 743 entries on each host.

**Cause.** Each port and each replica takes a page for each address family. The storage's maximum size allowed about 1,333 pages for that.

**Fix.** It allows two pages for each of 65,536 ports and replicas, which is 400 times what 40 VMs on a host need. The default
`max_connections` allows many more.

**Cost.** 1 GiB of address space. Memory is taken only for the pages in use.

**Test.** `TableStorageTest.SmallTableHasPagesForManyPorts`.
