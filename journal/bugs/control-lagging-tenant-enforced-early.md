# A wait for enforcement returned before a lagging tenant's earlier frames had left

**Found by** an independent tester (a model).

**How it showed.** With four workers on busy cores, an edit of 84 kB denied a flow. The wait returned, and denied packets arrived for up to 20 ms more, in 12 of 55 edits.

**Cause.** The barrier held back only the report's epoch. A lagging tenant's switch has reported that epoch already, and the update that ends the lag keeps it. So the report dropped the tenant
at once, and the shards' epochs said nothing about that update either.

**Fix.** Each update holds back everything from which the controller decides enforcement: the epoch, the missing scopes and the lagging tenants. A shard with an update to adopt does not count as being at its epoch, which that update may keep.
That also covers a lag that only advances, the end of a preload, and gateways.

**Rejected.** To hold back only the lagging tenants, which would leave the next such field to be forgotten.

**Cost.** An update copies two containers that are usually empty. The packet path is unchanged.

**Test.** `SwitchCoreTest.ProgressOfALaggingTenantIsReportedOnlyAfterEarlierFramesHaveLeft`, `StalledShardTest.UpdateThatKeepsTheEpochIsAdoptedOnlyAfterTheStall`.
