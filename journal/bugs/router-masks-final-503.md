# The 503 that asks for a new request never reached a client

**Found by** an independent tester (a model), in [an earlier fix](resent-network-update-gets-412.md).

**Symptom.** The retry of an interrupted change took 4 s, and got a 503 that blamed the active controller of a healthy cluster. No such retry could succeed.

**Cause.** The router took every 503 for an unknown outcome, repeated the request until its deadline, and then replaced the response.

**Fix.** These responses have the type `NewRequestNeeded`, and the sequencer and the router pass them on.
The CLI then still repeated one until its timeout, as another tester (a model) showed. It now stops: `test_two_applies_prune_the_same_large_group`.

**Cost.** None.

**Test.** `RequestRouterTest.A503ThatAsksForANewRequestIsPassedOn`.
