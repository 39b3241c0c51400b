# After a restore, `flows` omitted the hosts that a project had used since the backup

**Found by.** An independent tester (a model).

**Symptom.** 0 of 5 records, with no unanswered host.

**Cause.** A restore copied each type of row from the backup unless it had a case for it. So the project's former hosts returned to the time of the backup. So did the deletions that Nova was still owed, and the digests of what it had been told.

**Fix.** Each `RowType` has a case, and a missing one is a compile error. `RestoredRecords` merges the rows that record what has happened on machines: former hosts, the hosts of the ports that the restore deletes, removed hosts' counters, and Nova's rows. If the live catalog may lack edits, or lacks the project, a marker makes queries ask every host.

**Rejected.** Listing every host for every project: 80 MB for 5,000 projects on 2,000 hosts, and it misses the hosts that `up` registers afterwards.

**Cost.** After a disaster recovery, the `flows` queries of the restored projects go to every host for as long as those projects exist.

**Test.** `KeepsTheHostsThatAProjectHasUsedSinceTheBackup`, `AProjectMayHaveUsedEveryHostIfEditsAreLost`, `KeepsWhatNovaIsOwedAndWhatRemovedHostsHadCounted`, and for the whole cause `RepeatedRestoreTest`.
