# A second restore of another cluster's backup kept the first one's tokens and bindings

**Found by** an independent tester (a model).

**How it showed.** After a newer backup of the same other cluster was restored, a token that it had revoked still worked, and a port stayed on its earlier host.

**Cause.** Whatever the live catalog had counted as newer than a foreign backup, also what an earlier restore had copied from an older one.

**Fix.** The restore record names the last imported cluster, its newest epoch and the first import's epoch. A newer backup of that cluster is then merged as after a recovery: only edits
made here since stay. A token has its creation epoch, so that one issued here is not taken for one that the other cluster revoked.

**Cost.** Three fields. Only the last other cluster is remembered, and the record is lost with etcd. The tester's script expects the other cluster's current token to be valid, which now
needs [`--keep-tokens`](restore-revives-token-after-etcd-loss.md): nothing here shows that it has not been revoked there since.

**Test.** `RestoredCatalogTest.NewerBackupOfAnotherClusterCorrectsWhatWasNotEditedHere`.
