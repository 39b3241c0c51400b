# A restore revived a revoked token of a deleted project

**Found by** an independent tester (a model).

**How it showed.** A project returned by a restore, rotated its token, was removed by the restore of a backup that has its deletion, and returned again with the revoked token.

**Cause.** The history's entry for the deletion always overrode the tokens that the last restore had saved. After a restore, that history is the backup's, and can be older.

**Fix.** The version with the later edit epoch applies.

**Cost.** None.

**Test.** `RestoredCatalogTest.ABackupsHistoryDoesNotReplaceTheNewerTokensOfARemovedProject`.
