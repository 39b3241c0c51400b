# With over 17 owners of an address, one wipe stalled the others' connections

**Found by** an independent tester (a model).

**Symptom.** 24 owners each opened a connection, and the server's switch was wiped before replication. Its packets never reached 7.

**Cause.** `ListOtherOwners` stopped at 16, to bound the messages that one packet causes. The owner query also took that list for
complete when it chose a TCP owner by elimination.

**Fix.** A query goes to every owner, in batches of 1,024. [A window](core-owner-queries-cut-neighbours.md) bounds the messages.
A first fix stopped at 1,024 owners, and at 16 above a rate limit.

**Cost.** A query sends a message to each owner, and each batch waits for its slowest.

**Test.** `LostOwnerTest.RepliesReachTheLastOfManyOwners` and `RepliesReachAnOwnerInAnyBatchOfAQuery`.
