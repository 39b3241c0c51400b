# The end of a restore's quarantine hung every controller

**Found by.** An independent tester (a model).

**Symptom.** With 1,500 large ports behind SNAT, the active controller hung 180 s after a restore, and then each
successor.

**Cause.** One record rewrote all of a project's ports, past every size check, and etcd refused it for ever.

**Fix.** Ending a quarantine only deletes its row, and marks the project as pending. The controller then sends itself
ordinary writes, each of which reads and writes about 3 MiB of the project and stores where to go on. They have the size
limits, locks and background threads of any request. See [the design](../assignment-suspension.md).

**Rejected.** Steps on the sequencer's thread with a byte limit of their own. They would need their own locking, history
and error handling.

**Test.** `QuarantineOfALargeProjectEndsInBoundedStepsWithHistory` in `src/cli/backup/restored_assignments_test.cc`.
