# One tenant's revalidations stalled its neighbours

**Found by** an independent tester (a model).

**How it showed.** A tenant with 20,000 UDP flows added 62,500 costly rules and sent one packet on each flow. A neighbour's
packets on the same hosts took 530 to 730 ms in the median, and up to 1.5 s.

**Cause.** Only the slow path checked the tenant's share of the time for costly verdicts. The lookup before it revalidated
every stale entry of a batch without that check, as it did restored entries and all entries of one key.

**Fix.** Every revalidation checks the share first. Otherwise its packet waits in the hold queue, among the allowed ones
unless its entry is blocked. Three details keep that wait short for established connections:

- Revalidations are limited only by the time of earlier revalidations, and opens by both. The total is still a quarter.
- A received packet whose entry is current needs no share. It would otherwise wait again behind its own revalidation.
- A long queue pauses after each slice of its replay instead of after the whole, because a tenant can save only 2 ms of its share.

**Cost.** None for verdicts under about 8 µs. A tenant whose edit needs over half a second of costlier ones at once loses
its own packets as `classification_limit` after 2 s, and keeps its entries. It used to get the whole worker.

`tenants-edit-drops-established-packets.md` replaced that share with slices.

**Not chosen.** One limit for both uses. A port scan inside the tenant would then starve its established connections after
any edit.

**Tests.** `CostlyVerdictTest.RevalidationsAreSpreadOverTime`. `RevalidationDoesNotWaitForTheTenantsOpens` guards the first detail.
