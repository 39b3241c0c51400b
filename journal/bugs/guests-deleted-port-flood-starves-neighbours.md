# After a tenant deleted a port, its flood stopped its neighbours' packets

**Found by** an independent tester (a model).

**How it showed.** Two VMs of one tenant flooded a TUN VM through shared `UDP_SEGMENT` batches, and the port whose frame
came first was deleted. With one worker, a neighbour's packets waited until the flood ended: 8 s in a flood of 8 s.

**Cause.** The kernel steers a batch by its first frame, so the flood was read under the unknown tenant's account. The
time to deliver it was charged to the real tenant, which had no account, and so to the shared account. That account's
virtual time then grew without a turn of its own, and it was never served.

**Fix.** A tenant without an account is read under either the shared or the unknown tenant's account. Its time is charged
to the one of those two that had the later turn, so neither pays for more than one flush of the other's before it is
served again. The neighbour's longest delay is now 0.03 s.

**Cost.** A comparison for each turn, and a hash lookup for each tenant in a flush.

**Test.** `FairSchedulerTest.FloodInTheUnknownTenantsQueueDoesNotStarveTheSharedQueue`.
