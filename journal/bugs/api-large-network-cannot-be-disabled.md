# A network of over 15,000 ports could not be disabled

**Found by** an independent tester (a model), by reading. The update got 413, although the default quota is 50,000 ports.

**Cause.** Each port's row has a copy of its network's state, and all rewritten rows went into one log record.

**Fix.** After that 413 the request runs in steps, as a large deletion does. A row marks the unfinished change, so that a repeat or the opposite
request finishes it, and `If-Match` survives the steps. The network shows as down only while all of its ports are. A request stops with 503 when an
opposite one has taken over, because the two would undo each other's steps forever.

**Rejected.** Keeping the state only in the network's row, or in the switches' policy, would be atomic. But a controller or switch of 0.2.0 would
then treat the ports as enabled during a rolling upgrade.

**Cost.** Such a change is not atomic, and each step reads all of the network's ports. Smaller networks still take one epoch.

**Test.** `test_a_large_network_can_be_disabled`, `LargeNetworkTest` and `PortTest.AnOppositeChangeOfALargeNetworksStateEndsTheEarlierOne`.
