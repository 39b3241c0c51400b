# `apply` reported no changes after it had committed some

**Found by** an independent tester (a model). It was a regression of [an earlier fix](router-masks-final-503.md).

**Symptom.** If another client finished the deletion of a large group that `apply --prune` had begun, `apply` printed "No changes." or exited with 1, although its new rules were committed.

**Cause.** It planned again, and forgot the first plan's steps.

**Fix.** It no longer plans again for that. If the group is gone, the step counts as done, at the project's newest epoch. Otherwise the command exits with 3.

**Cost.** Two reads in that case.

**Test.** `test_apply_reports_its_changes_if_another_client_finishes_its_deletion`.
