# A third import undid a local migration and token

**Found by** an independent tester (a model).

**Symptom.** Once the other cluster's generation had reached this one's, the next import but one moved a port back and deleted a token that was created here.

**Cause.** An import then advances `last_import.epoch`, so the edits that it kept counted as imported at the next one.

**Fix.** It advances the kept epochs of those ports too. Tokens [no longer depend on that epoch](operator-failback-keeps-revoked-token.md).

**Cost.** None.

**Test.** `RestoredCatalogTest.LocalEditsSurviveImportsFromALaterGeneration`.
