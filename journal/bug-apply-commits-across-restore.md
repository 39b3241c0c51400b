# `apply` committed a plan from before a restore

**Found by** an independent tester (a model).

**Symptom.** A `restore` ran between the reads of `apply` and its transaction. `apply` exited with 0, although the project did not match the file. Two testers found it.

**Cause.** `if_unchanged` refused only groups whose epoch was later than the plan's. A restore sets groups back to older epochs.

**Rejected.** Refusing every epoch of an earlier generation. `apply` names the last epoch of the project's history, which stays in the old generation
until the project is edited, so it would have been refused forever.

**Fix.** The transaction gets 412 if a restore has discarded the epoch of `if_unchanged`, and `apply` plans again.

**Cost.** One more row read for each conditional transaction.

**Test.** `RestoredCatalogTest.APlanFromBeforeARestoreDoesNotCommit`.
