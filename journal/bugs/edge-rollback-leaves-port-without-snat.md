# A rollback left a former interface port without a SNAT block

**Found by.** An independent tester (a model).

**Symptom.** Its address no longer reached the outside.

**Cause.** Only a reverted router with a gateway updated any blocks.

**Fix.** Each restored port is updated after the routers.

**Test.** `RollbackGivesAFormerInterfacePortABlock` in `src/control/api/resources/assignment_updates_test.cc`.
