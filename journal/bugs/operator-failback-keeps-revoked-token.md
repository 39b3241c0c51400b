# A failback kept a revoked token valid, and lost the current one

**Found by** an independent tester (a model).

**Symptom.** B restored A's backup and rotated a token. After A had restored B's backup, the old token got 200 there and the new one 401.

**Cause.** The merge inferred from the last import which cluster's version of a project is newer. That record does not show a failback or a third cluster, and is lost with etcd.

**Fix.** The token merge no longer reads that record. After another cluster's backup a project has the tokens of both versions, less those
that either lacks after a later revocation. All are suspended, except those whose creation epoch exceeds the last edit of the backup's version. Epochs order causes across clusters, because a restore's
exceeds its backup's, so that version cannot have revoked them. The tokens of a project that the restore removes are compared with the other cluster's last restore.

**Second fix.** That merge still inferred a revocation from a token's absence, by epoch and wall clock. It deleted a token that only one cluster ever had, and with skewed clocks it only suspended a revoked one.
Each project now lists its revoked tokens. The list is in the project's row, so it also reaches a restore through the relays' log and the history. It keeps the 256 newest tokens, and a
floor for the rest: a missing token from before the floor counts as revoked. The inference remains only for tokens that an earlier release issued and may have revoked. To suspend those instead would let
`--keep-tokens` revive them.

**Cost.** Every import suspends the backup's tokens, as documented, also those that an earlier `--keep-tokens` had kept. A project's row grows by up to 5 KiB.

**Not changed.** A failback keeps the bindings of the ports that this cluster still has, and lists those that differ: a restore moves no VM.

**Tests.** `test_an_import_keeps_a_token_that_nobody_revoked`, and the `Failback` and `Import` cases of `RestoredCatalogTest`.

**Why the inference stays.** 0.3.0 stored only the epoch and time of a project's last revocation. "This token was revoked, by a clock that was behind" and "another one was revoked before this one was created" therefore leave rows that differ only in those times.
Ignoring the clocks would delete every token that a 0.3.0 source creates after its standby's first revocation, because the standby's epochs are always higher. `ImportKeepsATokenOfAnEarlierReleaseThatIsNewerThanItsLastRevocation` shows that case, and
`KnownIssueImportRevivesNoTokenThatAnEarlierReleaseRevokedByASlowClock` the other, which is expected to fail.
