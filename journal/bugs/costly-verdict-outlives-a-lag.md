# A cached costly verdict outlived the edit that ended a lag

**Found by** the simulator's profile `flow-logs`, in 15 seeds of 2,000, as cuts that named the epoch before their edit. No release has the bug.

**Cause.** An update at epoch N may edit a tenant and leave it lagging, and the update that ends the lag may have epoch N too. `Scope::last_change` was N after both.
Three caches took an unchanged value for an unchanged policy: the flow log's versions, the announcer's neighbours, and `TenantClassifier`'s costly verdicts.
So a tenant with costly rules could open connections under a revoked rule until its next edit. The simulator's policies have no costly verdict.

**Fix.** `last_change` is at most `max_epoch`, as `LocalPort::last_change` already was. A first fix gave two of the caches a key of their own, and missed the third.

**Test.** `TenantEpochTest.CachedCostlyVerdictEndsWithALagAtTheSameEpoch`.
