# Moving a routed IPv6 subnet in one transaction ended its connections

**Found by.** An independent tester (a model).

**Symptom.** After `remove_router_interface` and `add_router_interface` in one transaction, its connections passed
nothing.

**Cause.** The first operation withdrew the subnet's number, and the second made a new one.

**Fix.** A subnet keeps its number for life. A floating IP that a transaction disassociates and gives back to the same
address keeps its number too. See [the design](../assignment-suspension.md).

**Test.** `TransactionThatMovesSubnetsKeepsEveryConnectionsNumber` in
`src/control/api/resources/assignment_updates_test.cc`.
