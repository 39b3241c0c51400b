# After a recovery, a quota change made a newer backup's restore drop a project's tokens

**Found by** an independent tester (a model).

**How it showed.** After a recovery from an older backup and a quota change, restoring a newer backup left the project without tokens, and printed no note.

**Cause.** Any edit of the project counted as a possible revocation. The first version of [suspended tokens](restore-revives-token-after-etcd-loss.md) made the same mistake.

**Fix.** A project stores the epoch of its last revocation. Without one since the recovery, the newer backup's tokens return, suspended unless `--keep-tokens` is given.
Every project that a restore leaves without tokens is listed.

**Cost.** One field. A controller of 0.2.0 does not set it, which matters only to `--keep-tokens`.

**Test.** `RestoredCatalogTest.AnotherEditAfterARecoveryKeepsTheTokensOfANewerBackup`.
