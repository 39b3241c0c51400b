# A damaged learner made the only voter end itself

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** The healthy voter deleted its disk stamp and exited, and every edit got 503.

**Cause.** `CheckRevision` counted learners among those who differ, but only voters in the total.

**Fix.** It counts only voters in both.

**Test.** `test_a_damaged_learner_does_not_outvote_the_only_voter`.
