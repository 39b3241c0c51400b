# Many edits of under 64 KiB fenced a slow link's other tenants

**Found by** an independent tester (a model).

**How it showed.** 24 edits of 56 kB, ten a second, cost a neighbour up to 10 s of packets at 1 Mbit/s.

**Cause.** Only one update's size made a tenant lag, and a relay stopped only after 1 MiB.

**Fix.** Every update counts in the [link window](../control-link-windows.md), and a tenant lags when its deltas do not fit. A shared group is loaded again in the same case. Rejected designs are listed there.

**Cost.** An acknowledgement for each 4 KiB. The first edits of 24 to 64 KiB on a link take one more round trip.

**Test.** `RandomLinkTest.TenantThatEditsNothingIsNeverFenced`.
