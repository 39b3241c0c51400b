# Polling `connections` made an empty table refuse every tenant

**Found by** an independent tester (a model).

**How it showed.** A tenant listed its connections once a second, while its ports in turn opened 5,000 flows and ended them. The
table reached its maximum size with no entry, and a neighbour's flows got `table_full`.

**Cause.** A scan went through the slots in order, and would miss an entry that compaction moved. So any scan postponed all
compaction on the host by 2 s, and only compaction frees a port's pages.

**Fix.** A scan visits one port at a time, and its cursor pins only that port's pages. The pin lasts as long as the cursor,
so a scan that pauses for over 2 s no longer misses entries either.

**Cost.** A second lock of the shard for each entry that a query reads.

**Not chosen.** Postponing only the polling tenant's compaction, or freeing only empty pages. Its own ports could still take every page.

**Tests.** `TableMemoryTest.PollingDoesNotKeepPagesFromBeingFreed` and `SlowScanMissesNoEntry`.
