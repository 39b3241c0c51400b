# A state_dir from before the upgrade revived deleted connections

**Found by** an independent tester (a model).

**Symptom.** A port migrated, its connections were deleted, and its previous host started from a `state_dir` of 0.1.0. When the port returned, a deleted
connection passed again.

**Cause.** The state file was imported as a replica whenever the host's listing was older than the file, however long ago the upgrade was.
The import into a table had a guard, but only while some holder had a complete replica.

**Fix.** Only a switch of 0.2.0 or later asks for holders. If the log shows that the host had holders before its present table existed, the
file is outdated, and nothing is imported.

**Cost.** A switch that loses `/dev/shm` between its first start and the end of its import no longer repeats the import.

**Tests.** `ImportTest.FileThatReturnsRevivesNoDeletedConnection`, `test_state_file_that_returns_revives_no_connection_of_a_migrated_port`.
