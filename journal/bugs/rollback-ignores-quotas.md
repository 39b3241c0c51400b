# A rollback ignored the quotas

**Found by** an independent tester (a model).

**How it showed.** A rollback left a project with 7 security groups under a quota of 2.

**Cause.** It restores rows without the handlers that check quotas.

**Fix.** It gets 409 `OverQuota` if it raises a count above its quota. As for other writes, a count that is there already may stay.

**Cost.** After a quota is lowered, an older state may need it raised again.

**Test.** `RollbackTest.NoCountGrowsPastItsQuota`.
