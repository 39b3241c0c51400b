# After a restore, a retried deletion of connections ran again

**Found by** an independent tester (a model).

**Symptom.** A retry of `DELETE /v1/connections` under the same `Idempotency-Key` deleted connections that had opened after the first response.

**Cause.** A restore replaced the keys with the backup's. That suits an edit which the restore undoes, but deleted connections stay deleted.

**Fix.** A restore of this cluster's backup keeps the later keys of such deletions, if etcd has them. Keeping every key would replay a success for an
edit that no longer exists, so a script that is run again after the restore would do nothing.

A retried migration had the same fault, and undid a later one. So the key of a write to a binding, a host, the relays or a project's tokens also stays,
if [the restore keeps the whole write](restore-replay-confirms-undone-edit.md). No key survives the loss of etcd, or the restore of another cluster's backup.

**Cost.** A restore parses the keys and the history that are newer than the backup. The kept keys last another hour.
A replay names its first epoch, which the restore has discarded, so a wait for that epoch gets 410.

**Test.** `test_a_deletion_of_connections_is_replayed_after_a_restore` and `test_a_restore_keeps_the_keys_of_the_edits_that_it_keeps`.
`test_deletion_without_a_stored_response_counts_its_earlier_attempt` had used this bug
to lose a response. It now loses every etcd disk before the restore, and has the same assertions.
