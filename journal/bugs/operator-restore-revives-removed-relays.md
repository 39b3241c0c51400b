# A disaster recovery restored removed relays

**Found by** an independent tester (a model).

**Symptom.** Two of the backup's three relays no longer existed, so no edit could commit, not even one that would change the set.

**Cause.** Without a live fleet, the backup's relay set applied.

**Fix.** It never does. The live set stays if a majority of it votes, or if it is current and no recovery has followed the backup. Otherwise the set comes from the cluster directory, so repeating
the restore corrects one that used an outdated directory.

**Cost.** None.

**Test.** `test_recovery_uses_the_relays_and_tunnel_addresses_of_the_directory` and `RestoredCatalogTest.RecoveryAndItsRepetitionUseTheConfiguredRelays`.
