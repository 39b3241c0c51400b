# A failover's 503 blamed healthy relays

**Found by** an independent tester (a model).

**How it showed.** With the active controller paused, a write's 503 said that 0 of 3 relays were reachable.

**Cause.** The router explained the old controller's failure by its own state, just after its takeover and before it had relay links.

**Fix.** It names its own problem only once the request's 4 s have passed. Such a write is now also repeated, and succeeds.

**Cost.** None.

**Test.** `RequestRouterTest.TheLossOfAnotherControllerIsNotExplainedByThisOnesRelays`.
