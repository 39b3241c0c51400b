# A rollback restored no interface whose port had moved to a newer subnet

**Found by.** An independent tester (a model).

**Symptom.** It returned 200 with no change, and the older subnet stayed without its router.

**Cause.** A port was reverted only if all of its subnets, then and now, had lasted.

**Fix.** Each of its addresses counts by itself. Those in subnets that have lasted return to their state, and those in
newer subnets stay. A port that would need two routers for that gets a 409.

**Test.** `RollbackRestoresAnInterfaceWhosePortHasMovedToANewerSubnet` and
`RollbackDetachesOnlyTheOlderSubnetsOfANewerInterfacePort` in `src/control/api/resources/assignment_updates_test.cc`.
