# After a restore, a retry undid a later relay change, migration or drain

**Found by** an independent tester (a model).

**Symptom.** A retry of `PUT /v1/relays`, or of a write to a host or binding that had changed nothing, ran again and undid a later write.

**Cause.** A restore selected the keys by the history's changes, and these writes have none.

**First fix.** It [selected them by the request's target](restore-replay-confirms-undone-edit.md). That needed a case for each resource, and still dropped the keys of
transactions, of delistings, of migrations of an edited port, and of writes whose history had expired.

**Fix.** A restore no longer decides which writes it has kept. Every key that the backup lacks stays as a tombstone, and its retry gets 409 `RestoreIntervened`. A key
that a controller generated gets a 503, because its client does not expect a 4xx after a possible effect.

**Cost.** The retry of a kept write is no longer replayed, and that of an undone one no longer runs. The 409 is an exception to "a 4xx means that nothing changed". The keys are still lost with etcd.

**Tests.** `test_a_write_after_the_backup_is_neither_replayed_nor_run_again`, `test_a_restore_keeps_the_key_of_a_renamed_ports_migration` and `ARetryOfAWriteAfterTheBackupIsRefused`.
