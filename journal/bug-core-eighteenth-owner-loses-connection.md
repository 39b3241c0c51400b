# With over 17 owners of an address, one wipe stalled the others' connections

**Found by** an independent tester (a model).

**Symptom.** 24 owners each opened a connection, and the server's switch was wiped before replication. Its packets never reached 7.

**Cause.** `ListOtherOwners` stopped at 16, to bound the messages that one packet causes. The owner query also took that list for
complete when it chose a TCP owner by elimination.

**Fix.** A query goes to up to 1,024 other owners. The bound is now a rate: for each tenant and worker, 50,000 owners a second
beyond each query's first 16, not counting resends. Above it a query has 16 as before, because waiting would drop new flows.
A truncated query eliminates no owner.

**Cost.** A query sends a message to each owner, and waits for the slowest.

**Limits.** An owner that a truncated query omits regains its connection with its own next packet.

**Test.** `LostOwnerTest.RepliesReachTheLastOfManyOwners`. No test reaches the rate limit.
