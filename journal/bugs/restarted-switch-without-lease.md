# A restarted switch dropped a lagging tenant's packets while its last epoch was uncommitted

**Found by** the simulator: `default` 280, after an unrelated change had moved its timing. Seed 7101670 of 0.4.0 had the same symptom.

**Symptom.** A switch restarted at the uncommitted epoch 65, with one tenant lagging at 64. It had leases of epoch 63, but dropped that tenant's packets as `lease_expired` until 65 was committed.

**Cause.** A new process raised every lease to its predecessor's last update, in case the policy cache lacked that. A lagging tenant cannot satisfy such a lease, even if the cache lacks nothing.

**Fix.** The table's header also has a digest of the lagging tenants and their epochs. A cache that matches both the epoch and the digest leaves the leases as they are.

**Rejected.** Comparing only the epoch: a tenant can catch up, and be reported as enforced, without a new epoch.

**A wrong guess.** That the restarted relay had no deltas for the tenant, so that the switch had to try another.

**Cost.** One pass over the scopes for each update, while a tenant lags.

**Test.** `RestartKeepsALaggingTenantsLeasesUnlessItsCacheIsOutdated`.
