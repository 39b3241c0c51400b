# A failback kept a revoked token valid, and lost the current one

**Found by** an independent tester (a model).

**Symptom.** B restored A's backup and rotated a token. After A had restored B's backup, the old token got 200 there and the new one 401.

**Cause.** The merge inferred from the last import which cluster's version of a project is newer. That record does not show a failback or a third cluster, and is lost with etcd.

**Fix.** The token merge no longer reads that record. After another cluster's backup a project has the tokens of both versions, less those
that either lacks after a later revocation. All are suspended, except those whose creation epoch exceeds the last edit of the backup's version. Epochs order causes across clusters, because a restore's
exceeds its backup's, so that version cannot have revoked them. The tokens of a project that the restore removes are compared with the other cluster's last restore.

**Not finished.** A list of revoked token IDs in each project would tell a token that the other cluster revoked from one that it never had. It needs a new catalog field.

**Cost.** Every import suspends the backup's tokens, as documented, also those that an earlier `--keep-tokens` had kept. A token that only one cluster ever had is deleted
if the other revoked another of that project's later, by both epoch and wall clock. `restore` lists those projects.

**Not changed.** A failback keeps the bindings of the ports that this cluster still has, and lists those that differ: a restore moves no VM.

**Tests.** In `RestoredCatalogTest`, `FailbackKeepsTheRevocationsAndTokensOfBothClusters` and `FailbackSuspendsTheTokensOfAProjectThatItRemoves`.

**Still open.** `test_an_import_keeps_a_token_that_nobody_revoked` shows the deleted token, and is expected to fail. It passes without the other token's revocation.
