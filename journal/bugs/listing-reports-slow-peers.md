# A large dry run reported slow hosts as unanswered

**Found by** a developer (a model), while [reproducing K30](../overload-losses.md#k30-a-large-dry-runs-unanswered-hosts). 0.2.0 did not have it.

**Symptom.** With 150 switches on 3 cores, 15 of 16 dry runs under load named up to 117 hosts in `unanswered_hosts`, with the reason "it has not told
... which connections it lists". All of them had answered the controller.

**Cause.** `ListingVerifier` gave a peer 0.5 s, and all peers together 1.5 s. Every peer runs the same scan at the same moment, so that is when it is slowest.
The controller gives a silent host 1 s.

**Fix.** A peer gets that 1 s too, and all together 2.5 s.

| Timeouts, s | Queries repeated | Dry runs that named a host, of 12 each, alternating, without packets |
| --- | --- | --- |
| 0.5 and 1.5 | every 100 ms | 5 |
| 0.5 and 1.5 | with exponential backoff | 3 |
| **1 and 2.5** | **every 100 ms** | 0 |
| 1 and 2.5 | with exponential backoff | 0 |

I had guessed that the repeated queries caused the overload, but backoff saved no measurable CPU time, so it was left out.

**Cost.** A listing or dry run that must ask a dead switch takes 1 s instead of 0.5, and up to 2.5 s instead of 1.5 if it meets several one after another.
Under the first load, 2 of 29 dry runs still named one such host.

**Test.** `ListingVerifierTest.SlowPeerIsAwaitedWhileItCountsAsReachable`.
