# Another project could block a rollback by taking a deleted ID

**Found by** a developer (a model), as the remainder of the same bug for shared address groups. The rollback got 409.

**Cause.** IDs are unique across projects, a create may choose its own, and only shared groups' IDs were reserved.

**Fix.** An epoch that deletes groups or rules writes one row for each project, with a fingerprint of each ID. The row expires with the epoch's
history row. Another project's create with such an ID gets 409. This replaces the reservation of shared groups.

**Rejected.** A row for each ID would put 20,000 more rows into a large deletion. Searching the history fails while a starting controller loads it.
Restoring under a new ID breaks the promise, and allowing one ID twice makes the operator's requests ambiguous.

**Cost.** One more row in each deleting edit, with 8 bytes for each ID, in the log, in checkpoints and in memory. Deletions that a controller of 0.2.0
executed reserve nothing, so their rollback can still get the 409.

**Test.** `test_another_projects_use_of_a_deleted_id_blocks_no_rollback` and `RollbackTest.DeletedIdsAreReservedForTheirProjectWhileItsHistoryLasts`.
