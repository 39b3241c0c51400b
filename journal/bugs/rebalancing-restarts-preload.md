# Rebalancing discarded a nearly finished preload

**Found by** an independent tester (a model).

**Symptom.** After its preferred relay's restart, a switch on a 1 Mbit/s link returned to that relay during a preload. A migrated port stalled for about 50 s instead of 18, in 2 of 8 runs.

**Cause.** Rebalancing was postponed only between the fragments of one message, or after an abandoned transfer.

**Fix.** It waits until no scope is pending. A stalled preload still moves the subscription.

**Cost.** The relays' loads even out later.

**The same in a leaf.** Its return to its own preferred relay restarted its switches' preloads. It now waits until no switch reports a pending scope.

**Tests.** `RebalancingWaitsForThePreload` in `PreloadTest` and `LeafPreloadTest`.
