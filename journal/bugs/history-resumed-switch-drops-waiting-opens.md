# A switch that resumed from a pause of 1.7 s dropped the new connections that had waited

**Found by** an independent tester (a model).

**How it showed.** They were dropped as `admission_closed`, although a lease arrived milliseconds later. A kill of the same length lost none.

**Cause.** An open waited for a lease only in the first 2 s after a start.

**Fix.** It also waits in the 2 s after a pause in which the lease ended. A host that was already cut off still refuses it at once.

**Test.** `ResumedSwitchTest.OpenWaitsForALeaseThatHasExpiredDuringAPause`.
