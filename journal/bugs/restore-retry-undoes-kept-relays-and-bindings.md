# After a restore, a retry undid a later relay change, migration or drain

**Found by** an independent tester (a model).

**Symptom.** A retry of `PUT /v1/relays`, or of a write to a host or binding that had changed nothing, ran again and undid a later write.

**Cause.** A restore selected the keys by the history's changes, and these writes have none.

**Fix.** It [selects them by the request's target](restore-replay-confirms-undone-edit.md), at no further cost.

**Not fixed.** Only a digest of a request's body is stored, and a false success is worse than a second run. So a restore drops these keys, as 0.2.0 did:

- a migration's, if the port's other fields then differed from the backup's;
- a transaction's and a delisting's;
- those whose history has expired;
- those that an earlier restore kept, if this one uses an older backup or brings back a port. A deletion of connections keeps its key.

**Test.** `test_a_restore_keeps_a_key_only_if_it_keeps_the_whole_write`. `test_a_restore_keeps_the_key_of_a_renamed_ports_migration` is expected to fail.
