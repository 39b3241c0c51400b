# `apply` committed a plan from before a restore

**Found by** an independent tester (a model).

**Symptom.** A `restore` ran between the reads of `apply` and its transaction. `apply` exited with 0, although the project did not match the file. Two testers found it.

**Cause.** `if_unchanged` refused only groups whose epoch was later than the plan's. A restore sets groups back to older epochs.

**Fix.** `apply` first reads the cluster's generation, and names it in `if_unchanged`. Any later restore gives the transaction a 412, and `apply` plans again.

**Failed attempts.**

| Attempt | Why it failed |
| --- | --- |
| Refuse every epoch of an earlier generation | `apply` names the newest epoch of its groups, which stays in the old generation until they are edited. It would have been refused forever. |
| Refuse an epoch that a restore has discarded | It missed a restore that only brought back a deleted group. |
| Also require each selected group to be among the IDs that were read | It missed an import that reverts a group, if the backup's epoch exceeds the plan's. |

Comparing each group's exact epoch was not tried: two clusters can give one epoch to different edits of a group.

**Cost.** One more request for each plan. `apply` needs upgraded controllers even if it has nothing to change.

**Test.** `test_apply_detects_a_concurrent_import_that_reverts_its_group` and `RestoredCatalogTest.APlanFromBeforeARestoreDoesNotCommit`.
The former's first version failed for another reason: it expected one rule, where the file declares one for each IP family. Its backup descended from the
cluster's own, so the restore was detected. It now imports an unrelated cluster that has a group with the same ID.

**A remainder,** which another tester (a model) found. The `DELETE` of a group that exceeds one transaction has no precondition. If a restore came before it,
`apply --prune` exited with 0 although its earlier steps were reverted. It now checks each step's generation, and exits with 3:
`test_apply_fails_if_a_restore_precedes_its_deletion_of_a_large_group`.
