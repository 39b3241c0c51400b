# Entries that waited for their `cut` records made the switch refuse opens

**Found by** an independent tester (a model), in the fix of [limits-port-deletion-omits-cuts](limits-port-deletion-omits-cuts.md).

**Symptom.** Ten seconds after a logged port's deletion, with a low quota and log rate, 526 of 1,000 opens were `quota_exceeded`.

**Cause.** The sweeper kept each obsolete entry until its record fitted the rate, also in the urgent pass that makes room at the quota.

**Fix.** The urgent pass defers nothing. Those cuts count as omitted, since no packet may be dropped for a record.

**Test.** `FlowLogTest.DeferredCutsGiveWayToOpensAtTheQuota`.
