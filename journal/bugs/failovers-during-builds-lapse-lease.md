# Repeated failovers during a long preload let a lease lapse

**Found by** the simulator: `--profile shared-groups --replay 800014850`, at `d25672bf`. It was a regression of [the fix for slow links](relays-preload-restarts-on-slow-link.md).

**Symptom.** A switch was building shared groups while its relays failed several times. When its relay then paused, it stayed there for 2 s, and refused new
connections although the other two relays worked.

**Cause.** Every failover with a pending scope added 400 ms to the failover timeout, even if the scope had arrived and was being built. Only the end of all preloads undid that.

**Fix.** A preload's last piece lowers the timeout to at most 800 ms.

**Rejected.** Resetting the count. That would allow rebalancing during the build, which restarts the preload.

**Cost.** A link that needs a longer timeout loses the start of each scope's transfer again, instead of only the first's.
Failovers that all interrupt one transfer still add up.

**Test.** `PartialGroupTest.RepeatedFailoversDuringABuildLetNoLeaseLapse`. The seed's trace is unchanged up to that failover, and passes.
