# After a disaster recovery, two further restores revived a revoked token

**Found by** an independent tester (a model).

**Symptom.** A token was rotated after a recovery from backup A. Restoring A again, and then the newer B, made the old token valid.

**Cause.** A resource's `epoch` showed whether it had been edited since the recovery. The second restore kept the live tokens but the backup's `epoch`. Hosts and a port's
`udp_address` had the same flaw.

**Fix.** A restore that keeps an edit stores its epoch in the resource's `kept_edit_epoch`, or `kept_migration_epoch`.

**Rejected.** Keeping the live `epoch` would give clients a discarded epoch. A list of the edited resources in the restore record could grow to a megabyte in one row.

**Cost.** Two optional fields in the catalog, which older controllers keep and ignore.

**Test.** `RestoredCatalogTest.EditsAfterARecoverySurviveRepeatedRestores`.
