# `apply` committed a plan from before a restore

**Found by** an independent tester (a model).

**Symptom.** A `restore` ran between the reads of `apply` and its transaction. `apply` exited with 0, although the project did not match the file. Two testers found it.

**Cause.** `if_unchanged` refused only groups whose epoch was later than the plan's. A restore sets groups back to older epochs.

**Rejected.** Refusing every epoch of an earlier generation. `apply` names the newest epoch of the groups that it read, which stays in the old generation
until the project is edited, so it would have been refused forever.

**Fix.** The transaction gets 412 if a restore has discarded the epoch of `if_unchanged`, and `apply` plans again.
That missed a restore which only brought back a deleted group, as another tester (a model) showed. So if the epoch precedes a restore, each selected
group must also be among the IDs that the client read.

**Still open.** An import that reverts a group to an older epoch is not detected if its backup's epoch exceeds the plan's. No fix was attempted.
`test_apply_detects_a_concurrent_import_that_reverts_its_group` is expected to fail.

**Cost.** One more row read for each conditional transaction.

**Test.** `RestoredCatalogTest.APlanFromBeforeARestoreDoesNotCommit`.
