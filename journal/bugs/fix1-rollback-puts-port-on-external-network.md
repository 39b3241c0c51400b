# A rollback put a port on an external network

**Found by.** An independent tester (a model).

**Symptom.** After the operator had made a project's network external, the project rolled back to an interface on it,
and so held a public address of its choice.

**Cause.** A restored interface port skipped the check that a create makes.

**Fix.** The rollback gets a 409.

**Test.** `RollbackPutsNoPortOnAnExternalNetwork` in `src/control/api/resources/assignment_updates_test.cc`.
