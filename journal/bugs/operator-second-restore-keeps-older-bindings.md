# A second restore kept the first backup's older bindings

**Found by** an independent tester (a model).

**Symptom.** After a disaster, restoring an older backup and then the newest left a migrated port on its old host.

**Cause.** The first restore raised the epoch, so the bindings that it had only assumed counted as newer than any backup.

**Fix.** The catalog records such a recovery and the epoch of its source. A backup from between the two replaces the hosts and bindings, except those that were edited after the recovery.
A port that this moves is treated as migrated, so connections continue.

**Cost.** One more catalog row, which older controllers keep and ignore.

**Test.** `RestoredCatalogTest.NewerBackupCorrectsARecoveryFromAnOlderOne`.
