# After an import, `diff` listed a host twice

**Found by** a developer (a model), by reading [a related fix](diff-misses-bindings-kept-by-restore.md). An independent tester (a model) showed it without an import,
for a host that was deleted and registered again after the backup.

**Symptom.** A host had changed in another cluster's history, and differed in this one. After `restore --other-cluster`, `diff` showed two updates of it, or a creation and an update.

**Cause.** A diff merged history entries by the resource's number. A restore keeps the live hosts' numbers, which can differ from the backup's, and can belong to other hosts there.

**Fix.** A host's changes are merged by its ID, from its latest registration on. Ports need no such rule, because a restore renumbers them in the history too.

**Cost.** None measured. Only `diff` and `rollback` run this code, and no format changes.

**Test.** `RestoredCatalogTest.DiffPairsRenumberedHostsById`, which failed without the fix.
