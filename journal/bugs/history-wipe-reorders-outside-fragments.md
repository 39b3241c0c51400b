# After a wipe, all first fragments from the outside were delivered before the others

**Found by** an independent tester (a model).

**How it showed.** In about half of the wipes, the fragments of one datagram arrived up to 544 fragments apart. It was a regression of [an earlier fix](history-wipe-reorders-inbound-flows.md).

**Cause.** A later fragment that is held before its port is known has no L4 fields. When a replay resolved them, its flow changed, and the hold queue moved it to the end. A first fragment kept its position, and its unresolved header, so each pass recorded it again.

**Fix.** A held external packet keeps its position when its flow changes, and stores its resolved header.

**Test.** `ExternalReplyOrderTest.FragmentsThatWaitForThePortAndItsRestoreStayInOrder`.
