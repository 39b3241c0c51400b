# A conditional DELETE got 412 after it had deleted rules

**Found by** an independent tester (a model).

**How it showed.** A failover interrupted the deletion of a group that 60,000 rules named. The repeat got 412, as did every later one.

**Cause.** Each step advances the revision, and only the first controller's memory knew that the deletion had begun.

**Fix.** The first step stores `deletion_revision` in the resource. `If-Match` accepts that revision, and every step checks it. Nothing
else can change or refer to the remainder, so no repeat finds it in use. A rollback removes the mark.

**Cost.** One more field in a partly deleted resource.

**Test.** `LargeDeletionTest.AConditionalDeletionContinuesAfterAFailover`.
