# A stream to an unused address filled its port's and its tenant's hold queue

**Found by** a reviewer (a model), from the code.

**How it showed.** In a large tenant, a packet to an address without an owner waits for 250 ms, because the relay may have deferred that port. A fast stream to a deleted address used all the room,
so the tenant's first packets to new ports, and those that waited for a throttled verdict, were dropped.

**Cause.** All of these share one limit, and the switch cannot tell a deferred port from none.

**Fix.** A flow that has 16 such packets waiting may use only half of the limits.

**Cost.** A single flow to a deferred port can queue 4 MiB instead of 8. A scan of unused addresses with a new tuple for each packet can still fill the queue.

**Test.** `TenantEpochTest.StreamToAnUnusedAddressLeavesRoomForAPacketToADeferredPort`.
