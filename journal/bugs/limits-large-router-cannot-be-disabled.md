# A router with over 8,300 ports could not be disabled or detached

**Found by.** An independent tester (a model).

**Symptom.** Disabling it or its interface, removing the interface and clearing the gateway all got 413.

**Cause.** Each rewrote every port in the router's epoch.

**Fix.** Switches read a block's state from its router, so the first three write no port. Edits that give or take blocks
do some thousand ports at once and the rest in steps; a released address stops at once, and stays allocated until its
last block is gone. See [the design](../assignment-suspension.md).

**Test.** `LargeRouterChangesItsPortsInSteps` and `LargeRouterIsDeletedInSteps` in
`src/control/api/resources/assignment_updates_test.cc`.
