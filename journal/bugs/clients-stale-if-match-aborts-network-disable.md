# A stale `If-Match` was accepted while a large network was being disabled

**Found by** an independent tester (a model). It was a regression of [another fix](api-large-network-cannot-be-disabled.md), and never released.

**Symptom.** Two updates named the same revision. The second got 200 instead of 412 and overwrote the first, which ended with 503.

**Cause.** The revision from before the steps was valid for every write of the network, and not only for the request that ran them.

**Fix.** The transition's row has a digest of that request's fields. Only an update with the same fields may name the earlier revision.

**Cost.** 8 bytes in that row. A conditional request that reverses an interrupted change must name the current revision.

**Test.** `LargeNetworkTest.OnlyARepeatMayNameTheRevisionBeforeTheSteps`.
