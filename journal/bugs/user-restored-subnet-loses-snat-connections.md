# Undoing a subnet's removal gave its VMs other SNAT blocks

**Found by.** An independent tester (a model).

**Symptom.** After a rollback or `router add subnet`, routed connections resumed and SNAT connections hung.

**Cause.** The removal released each block into a quarantine that excluded its own port.

**Fix.** A port keeps its blocks while it has the fixed IP and the router has the address. See [the
design](../assignment-suspension.md).

**Rejected.** Keeping them only for the 180 s of a quarantine: the promise to resume has no time limit.

**Cost.** A detached subnet's ports keep their blocks until they are deleted, or the router's gateway is cleared.

**Test.** `RemovedInterfaceSuspendsItsBlocksUntilItReturns` in `src/control/api/resources/assignment_updates_test.cc`.
