# With over 17 owners of an address, one wipe stalled the others' connections

**Found by** an independent tester (a model).

**Symptom.** 24 owners each opened a connection, and the server's switch was wiped before replication. Its packets never reached 7.

**Cause.** `ListOtherOwners` stopped at 16, to bound the messages that one packet causes. The owner query also took that list for
complete when it chose a TCP owner by elimination.

**Fix.** A query goes to up to 1,024 other owners. The bound became a rate, and then
[a window](bug-core-owner-queries-cut-neighbours.md). A truncated query eliminates no owner.

**Cost.** A query sends a message to each owner, and waits for the slowest.

**Limits.** An owner that a truncated query omits regains its connection with its own next packet.

**Test.** `LostOwnerTest.RepliesReachTheLastOfManyOwners`.
