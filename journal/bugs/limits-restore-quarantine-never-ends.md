# With one large project, a restore's quarantine never ended

**Found by.** An independent tester (a model).

**Symptom.** With 49,000 ports the controller stalled every 182 s and was replaced, which restarted the time for all
projects.

**Cause.** `EndQuarantines` rewrote a whole project on the heartbeat's thread, in the record that also ended the
cluster's quarantine.

**Fix.** Ending a quarantine only deletes its row, and marks the project as pending. The controller then sends itself
ordinary writes, each of which reads and writes about 3 MiB of the project and stores where to go on. See [the
design](../assignment-suspension.md).

**Test.** `QuarantineOfALargeProjectEndsInBoundedStepsWithHistory` in `src/cli/backup/restored_assignments_test.cc`.
