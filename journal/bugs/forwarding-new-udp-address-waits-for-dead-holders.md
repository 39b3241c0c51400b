# A new udp_address made an intact table wait for dead holders

**Found by** an independent tester (a model), as a regression of [the new binding](underlay-fenced-host-serves-previous-udp-address.md).

**Symptom.** With its three holders down, a port whose `udp_address` changed opened no connection.

**Cause.** Every new binding started a restore. A switch cannot see by itself that no other host had the port in between, because one update may cover several epochs.

**Fix.** The placement record names the first of consecutive bindings to one host. A restored table whose binding is not older stays restored, with its versions and tombstones.

**Cost.** An optional field, `first_binding`. Without it the switch restores, as before. Fragments in progress at the change were [fixed later](new-udp-address-loses-fragments.md).

**Tests.** `ReplicaRetentionTest.NewBindingOnTheSameHostNeedsNoRestore` and `HostThatMissedAMigrationAndTheReturnRestores`.
