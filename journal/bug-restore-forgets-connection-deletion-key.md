# After a restore, a retried deletion of connections ran again

**Found by** an independent tester (a model).

**Symptom.** A retry of `DELETE /v1/connections` under the same `Idempotency-Key` deleted connections that had opened after the first response.

**Cause.** A restore replaced the keys with the backup's. That suits an edit which the restore undoes, but deleted connections stay deleted.

**Fix.** A restore of this cluster's backup keeps the later keys of such deletions, if etcd has them. Keeping every key would replay a success for an
edit that no longer exists, so a script that is run again after the restore would do nothing.

**Not fixed.** A restore also keeps migrations, hosts and tokens, but not their keys, so by reading their retries run again. One request can combine those with
edits that the restore undoes, and then neither a replay nor a new run is exact. No key survives the loss of etcd.

**Cost.** A restore parses the keys that are newer than the backup. The kept ones last another hour.

**Test.** `test_a_deletion_of_connections_is_replayed_after_a_restore`. `test_deletion_without_a_stored_response_counts_its_earlier_attempt` had used this bug
to lose a response. It now loses every etcd disk before the restore, and has the same assertions.
