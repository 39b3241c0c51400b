# A large edit of a pending tenant travelled inside an update

**Found by** an independent tester (a model).

**How it showed.** Two edits of 700 kB during a preload at 1 Mbit/s cost a neighbour 6 s of packets.

**Cause.** An update carries the pending scopes' uncommitted deltas, and only those from before the host needed the scope were bounded.

**Fix.** Later ones are omitted too, beyond what the [link window](../control-link-windows.md) measures for 600 ms. To omit all from 64 KiB failed the tests of loading in a partition.

**Cost.** If a partition leaves a switch on a slow link with relays that lack an omitted edit, that tenant loads only once it heals.

**Test.** `LinkWindowTest.EditsOfATenantThatIsBeingPreloadedFenceNoNeighbour`.
