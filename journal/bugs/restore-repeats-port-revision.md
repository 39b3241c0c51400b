# A restore gave a port a revision that another state had had

**Found by** an independent tester (a model).

**Symptom.** A port was migrated after the backup. The restore kept its new binding with the backup's `revision_number`, so an `If-Match` from before the migration held.

**Cause.** Only the next edit advanced a restored resource's revision, although the restore itself changes bindings and numbers.

**Fix.** A port that the restore moves, unbinds or renumbers gets the first revision of the new generation.

**Cost.** None.

**Test.** `RestoredCatalogTest.APortThatKeepsALaterBindingHasANewRevision`.
