# One listing blocked a tenant's new connections

**Found by** an independent tester (a model).

**How it showed.** After one `GET /v1/connections` for a tenant with 20,000 flows and costly rules, all of its SYNs were dropped as
`classification_limit` for over 20 s.

**Cause.** A scan's verdicts were charged to the tenant's share for packets. The scan never waited for that share, so the
debt had no bound.

**Fix.** The verdicts of listings, dry runs, deletions and traces are not charged there. The query scheduler already
measures and shares their time. They still use the cache of costly verdicts.

**Cost.** None.

**Test.** `CostlyVerdictTest.ListingDoesNotDelayNewConnections`.
