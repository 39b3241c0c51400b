# A shared address's previous owner reset its successor's connection

**Found by** an independent tester (a model).

**Symptom.** Two owners of an address had used one TCP tuple in turn. Once the second was disabled, unbound or deleted, the client's
segments reached the first, whose RST ended a connection that could have resumed. A VM must inherit no connection with an address.

**Cause.** `ChooseRemotePort` ranked a connection whose owner cannot receive below every other owner, which is right only for datagrams.
The previous connection's entry, at either end, then admitted the segment.

**Fix.** The latest TCP connection keeps its segments while its owner cannot receive, except those that may answer another owner's SYN.
A deleted port's entry is gone, so a previous owner's entry also refuses a segment whose acknowledgement is over 16 MiB from its own.

**Cost.** A few comparisons on the slow path.

**Open.** After a deletion, a segment within those 16 MiB still reaches the previous owner: about 0.8% of random pairs. The case `deleted_with_near_numbers` is expected to fail.
So is `deleted_after_migration`, which another tester (a model) found: both checks need the local VM's sequence number, which a restored entry lacks. No fix was tried yet.

**Test.** `ReusedTupleTest`; `test_a_previous_owner_gets_no_segment_when_its_successor_cannot_receive`.
