# A second new tenant's large delta bypassed its preload

**Found by** an independent tester (a model).

**Symptom.** A switch was loading a tenant at 1 Mbit/s. One transaction gave another tenant 80,000 addresses and its first port there. The host was fenced for over 3 s.

**Cause.** [Pending deltas](relays-preload-stalls-during-partition.md) had one base epoch for all scopes, and the first tenant kept it low.
So the second tenant's creation went ahead of every later epoch.

**Fix.** A tenant's deltas up to its own subscription are sent without their messages, beyond 16 KiB. The switch returns those entries when it subscribes.
A relay that lacks the epoch of one leaves that tenant pending, and the switch refuses an update that would need one. A switch of 0.2.0 gets no pending deltas.

**Cost.** A few bytes for each omitted delta. A shared group's uncommitted deltas are still sent, like any large edit, because a loading tenant may name it.

**Not chosen.** Leaving the tenant out of `PendingDeltas.scopes`: a lagging relay's update would then no longer list it as pending.

**Test.** `SecondNewTenantLetsNoLeaseLapseOnASlowLink` and `GetsNoTenantWhoseCreationWasOmitted`.
