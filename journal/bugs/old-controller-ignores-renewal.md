# A controller of 0.2.0 ignored renewals, and no connection opened within a host

**Found by.** An independent tester (a model).

**Symptom.** During the upgrade of three hosts, a controller of 0.2.0 took over from an upgraded one, and a switch failed. No connection within the upgraded host opened in 30 s.

**Cause.** A regression of [renewals](two-wipes-of-four-end-old-connection.md). The switch took a stored `known_listing` as proof that the active controller can renew, and asked for nothing else.

**Fix.** A request for renewals also names the holders that the switch would ask for without them, marked by `kFallbackKnownListing`. Version 0.2.0 reads neither the mark
nor the renewals, so it delists the silent holder. A later controller applies only the renewals. A relay of 0.2.0 drops both fields, which selects the fallback too.

**Rejected.** Delisting after 1 s without a renewal. Any controller outage of that length would have discarded the replicas that renewals keep.

**Cost.** A second pass over the ports in each plan that asks for a renewal. Through a controller or relay of 0.2.0, silent holders lose their replicas, as in that version.

**Tests.** `test_a_connection_opens_within_a_host_after_an_earlier_controller_took_over` and `PlacementTest.RenewalIsAppliedWithoutItsFallback`.
