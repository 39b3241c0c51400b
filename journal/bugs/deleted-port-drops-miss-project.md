# A deleted port's last drops were missing from its project's counts

**Found by** an independent tester (a model).

**Symptom.** `drops` omitted datagrams that a quota refused towards a silent switch, if their port was deleted within 3 s.

**Cause.** A [pending drop](delivered-datagram-counted-as-drop.md) found its tenant through the port. A switch also forgot a tenant that had no counts when
its last port left, which lost any later count, such as `tunnel_loss`.

**Fix.** A pending drop keeps its tenant, and a switch keeps every departed tenant.

**Cost.** `drops` and rule hits also ask former hosts that have counted nothing, and those tenants count towards a switch's limit of 8,192 departed ones.

**Test.** `PendingDropsTest.DropsOfADeletedPortCountForItsTenant` and `DepartedTenantTest`.
