# A slow link's burst allowance let a preload fence its host

**Found by** an independent tester (a model), who checked the [previous fix](relays-preload-delays-grants-on-slow-link.md).

**Symptom.** On a link of 1 Mbit/s with a token bucket of 128 KiB, a neighbour's new flows were refused for 0.2 to 4 s during a preload.

**Cause.** The first quick acknowledgement opened the window to four fragments. Once the bucket was empty, grants waited 2 s behind them.

**Fix.** The window's upper limit grows by one fragment for every four acknowledgements.

**Cost.** Up to four more round trips for a large preload, query or answer.

**Limits.** A link that slowed to 1 Mbit/s after 512 KiB or more could still let a lease lapse, until [a later fix](relays-preload-fragment-outlasts-lease.md).

**Test.** `InitialBurstOfASlowLinkLetsNoLeaseLapse`.
