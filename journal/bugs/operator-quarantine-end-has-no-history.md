# The end of a restore's quarantine had no history or `updated_at`

**Found by.** An independent tester (a model).

**Symptom.** A floating IP became `ACTIVE` at an epoch that its project's wait did not know, and `changed_since` missed
it.

**Cause.** The controller made that edit outside the request path.

**Fix.** Ending a quarantine only deletes its row, and marks the project as pending. The controller then sends itself
ordinary writes, each of which reads and writes about 3 MiB of the project and stores where to go on.

**Test.** `QuarantineOfALargeProjectEndsInBoundedStepsWithHistory` in `src/cli/backup/restored_assignments_test.cc`.
