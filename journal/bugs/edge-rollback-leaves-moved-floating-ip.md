# A rollback left a floating IP on a newer port

**Found by.** An independent tester (a model).

**Symptom.** It returned 200 with no change, and packets still reached the new VM.

**Cause.** It asked whether the current port had lasted, and not the former one.

**Fix.** It restores the association if the former port exists. If that has been deleted, the floating IP stays where it
is, unless another returns to that port.

**Test.** `RollbackMovesAFloatingIpBackOnlyIfItsFormerPortExists` in
`src/control/api/resources/assignment_updates_test.cc`.
