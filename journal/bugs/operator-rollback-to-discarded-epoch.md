# `rollback`, `diff` and `wait` answered for epochs that a restore had discarded

**Found by** an independent tester (a model).

**Symptom.** They treated such an epoch as the backup's state, so a rollback reported success and restored nothing.

**Cause.** Nothing recorded the gap between the backup's epoch and the new generation.

**Fix.** The catalog records each gap. `diff`, `rollback`, `history?since` and `/v1/epochs` give 410 inside one. The gaps of restores by earlier versions are [inferred](api-unrecorded-restore-gap.md).

Revision numbers went back too, so a stale `If-Match` could match other contents. A restored resource's next revision is now `GENERATION * 2^32`.

**Cost.** Such revision numbers need 64 bits, as epochs do.

**Test.** `RestoredCatalogTest.DiscardedEpochsAndRevisionsAreRefused`.
