# A restore after the loss of etcd revived revoked tokens

**Found by** an independent tester (a model).

**How it showed.** A token was revoked after a backup, every etcd disk was lost, and the backup was restored. The token worked again; `restore` only warned.

**Cause.** Without etcd, `restore` took the backup's tokens. Twins: after a forced recovery it took those of an etcd that may lack revocations, and with `--other-cluster`
those that the other cluster may have revoked.

**Fix.** A token stays valid only on proof. The relays' records have the catalog's rows, so if a quorum proves the newest epoch and the log reaches back to the backup, whose
hash the file now has, `restore` reads the later versions of the projects from it. Without proof it moves the tokens to `suspended_tokens`, which no controller of any
release accepts. `--keep-tokens` reinstates them, also in a later restore, unless `revoke-others` has deleted them.

**Rejected.** Deleting the tokens: an operator who overlooks the flag could not repeat the restore with it, since etcd would then prove that they are gone.

**Cost.** After a loss that the relays' log (65,536 records) does not cover, every tenant is locked out of the API until the operator acts. Traffic is unaffected.
Two fields in the catalog and one in the backup. Three unit tests about other properties now pass `keeps_tokens`.

**Tests.** `test_a_token_stays_revoked_after_the_loss_of_etcd`; in `RestoredCatalogTest`, `NoSeriesOfRestoresRevivesATokenWhoseRevocationMayBeLost`,
`TokensOfAnOutdatedStoreOrAnotherClusterAreSuspended` and `KeepTokensEndsASuspensionUnlessTheTokensWereRevoked`.
