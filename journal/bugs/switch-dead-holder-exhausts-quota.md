# A dead holder's tombstones exhausted a tenant's quota

**Found by** an independent tester (a model).

**Symptom.** With one unrelated host down, a tenant without any connection got `quota_exceeded` for minutes.

**Cause.** An expired entry stays as a tombstone until every listed holder has acknowledged it, and entries and tombstones together may take twice
the quota. No packet waited for the dead holder, so it stayed listed for 5 minutes.

**Fix.** Once tombstones exceed a quarter of the quota, of the table, or of the share that may use the reserve, the sweeper awaits the port's
holders, and a silent one is replaced. The limits have that quarter added. No entry expires within 30 s, so at most one more quota of tombstones
arises before the replacement.

**Other options.** Delisting at the first refusal would refuse connections until the sweeper came by. Dropping the tombstones is unsafe: without their keys, the host cannot
tell which new entry reverses one that the listed holder still has.

**Cost.** A busy host replaces a dead holder sooner than after 5 minutes. While the controllers are down too, the tombstones still accumulate.

**Tests.** `ReplicaRetentionTest.DeadHoldersTombstonesDoNotExhaustTheQuota`.
