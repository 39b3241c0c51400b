# The limit on revalidations dropped established packets

**Found by** an independent tester (a model). A tenant with 10,000 flows and costly rules lost 7,000 of 50,000 packets after an unrelated edit. With fewer rules and five
nearly idle neighbours it lost 17,000. Version 0.2.0 lost none.

**Cause.** The fix of `switch-revalidation-storm.md` limited revalidations to a quarter of an otherwise idle worker, divided by the number of tenants with costly verdicts.

**Fix.** Revalidations have no share. Each tenant gets a slice of 0.5 ms for each batch, and another for its held packets. The replay stops where the slice ends, and continues
there after the worker has served other packets. A tenant's ports take turns. Revalidations are no longer charged to the share of new connections.

**Cost.** A neighbour's packet waits for about two slices of each revalidating tenant. A backlog beyond the hold queue's 8 MiB for each port is dropped as `queue_full`.

**Test.** `CostlyVerdictTest.RevalidationsUseIdleTime`.
