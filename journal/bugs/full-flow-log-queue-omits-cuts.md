# Cuts were omitted when the flow log's queue was full

**Found by** a reviewer (a model), from the code.

**How it showed.** With a slow disk or a raised `records_per_second`, a mass revocation's cuts counted as omitted for `backlog`, although they can wait.

**Cause.** `FlowLogQueue::ShouldDefer` considered only the rate limit.

**Fix.** Cuts and resumptions also wait while the queue is three quarters full. A search names the host meanwhile.

**Test.** `FlowLogUdpTest.CutWaitsForRoomInTheQueue`.
