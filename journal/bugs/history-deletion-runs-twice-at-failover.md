# A deletion of connections answered that it had deleted none

**Found by** an independent tester (a model): 20 of 430 answers during restores, and 13 of 854 during restarts of the controllers.

**Cause.** A failover lost the first attempt's response before it was stored. The retry, by a controller or a client, found nothing left, and
reported only its own counts.

**Fix.** The query has a `request_id`, a digest of the caller's project, the target and the `Idempotency-Key`. A switch sums the counts of all
attempts with that ID. The retry still scans, so it can also delete a matching connection that opened before the response. Replaying each
switch's first answer instead would miss a port that migrated between the attempts.

**Cost.** One query field, which 0.2.0 ignores. A switch keeps two counters for each of its last 65,536 requests, for 10 minutes.

**Test.** `test_deletion_without_a_stored_response_counts_its_earlier_attempt` and `QueryServiceTest.AttemptsOfOneDeletionRequestShareTheirCounts`.

**A later fix.** The counts were in private memory, so a restart between the attempts lost them. So were the announcements, so a restarted switch refused its part of a deletion.
Both are now `DeletionRecords` in the table's segment. An announcement ends before its answer is sent, so a late copy of the query cannot run again in the next process.
A wipe still loses both. `test_a_retried_deletion_keeps_its_counts_after_a_switch_restart` and `AnnouncedDeletionRunsOnceDespiteRestarts` cover it.
