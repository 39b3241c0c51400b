# A project could block the operator's rollback

**Found by** an independent tester (a model).

**How it showed.** A project created an address group with the ID of a deleted shared group, and the operator's rollback got 409.

**Cause.** IDs are unique across projects, every project sees a shared group's, and a deletion freed it at once.

**Fix.** Deleting a shared group leaves a row that reserves its ID for the operator's project until that deletion leaves the history.
Other IDs are shown to no other project. If their owner reuses one elsewhere, the 409 is right: both cannot have it.
[A later fix](api-deleted-id-blocks-rollback.md) reserves those too, and replaces this row.

**Cost.** A new type of row, of 41 bytes. Earlier releases keep it without reading it.

**Rejected.** Restoring the group under a new ID would leave the operator's tools pointing at the project's group. Reserving every
deleted ID would add a row to each rule deletion.

**Test.** `RollbackTest.ADeletedSharedGroupsIdIsReservedWhileItsHistoryLasts`.
