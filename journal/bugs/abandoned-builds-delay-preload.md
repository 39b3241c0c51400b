# Abandoned builds delay a new tenant's preload

**Found by** the simulator: `shared-groups`, seed 166, at the commit "Do not repeat a tenant's transfer in an update" before its rebase. Other commits shuffle the seeds. 1 of 800 seeds failed.

**How it showed.** A port migrated to a switch that never loaded its tenant in the remaining 13 s.

**Cause.** A switch queues a build for each preload that has arrived, and one more task when it is abandoned, and cancels none. The profile makes each take seconds while a group is partial.
A dozen preloads of shared groups were abandoned by edits and failovers, no build was reported after 3.6 s, and the tenant's preload waited for them. Release 0.4.0 has the same queue. It was not shown on real processes.

**Fix.** A discarded preload is marked, and its queued build does nothing. A new tenant now waits only for the build that is running. The simulator charges each task's time in advance, so it still shows the delay.

**A failed attempt.** Keeping at most one build outstanding, and starting only the newest when it ends: four tests of failovers during a build expect the next build to start although the first has not ended.

**Test.** `QueuedBuildsOfAbandonedPreloadsAreSkipped`.
