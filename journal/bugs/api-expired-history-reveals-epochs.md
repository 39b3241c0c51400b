# A project could ask about other projects' epochs once its history had expired

**Found by** an independent tester (a model): `GET /v1/epochs/N` gave the host count of a neighbour's edit.

**Cause.** Only a history row said whose an epoch was, so every epoch below the project's history floor was let through.

**Fix.** Below the floor, the controller looks for the project's history row in the epoch's log record. The answer is specific to an epoch only
while the log has that record. After that every epoch counts as affecting all hosts, so the answer is the same whoever made it.

**Rejected.** A 404 below the floor would fail a project's wait for its own epoch after a burst of large edits, or for an old resource's `epoch`.
The log's scopes do not suffice, because an edit such as a rename has no delta.

**Cost.** Such a request scans one record's fields, without its parts.

**Test.** `test_another_projects_epoch_stays_hidden_after_history_has_expired`.
