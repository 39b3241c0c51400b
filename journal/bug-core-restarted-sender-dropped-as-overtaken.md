# A cut-off sender lost packets at each restart, long after their destination had migrated

**Found by** an independent tester (a model). It was a regression of [the redirect order](bug-redirected-packet-overtaken.md).

**Symptom.** For up to 640 ms after `node restart`, a one-way flow's packets were dropped as `overtaken`.

**Cause.** The receiver assumes that a sender never returns to an earlier binding. Announced routes were in private memory,
so the new process sent through the previous host until the next announcement.

**Fix.** `LearnedRoutes` keeps them with the table.

**Cost.** A new kind of page in the unreleased table format 3: 8 KiB for each 341 routes, freed once all are applied.

**Limits.** A sender of release 0.2.0, or one whose segment is full, still forgets the route.

**Test.** `RedirectOrderTest.CutOffSenderKeepsAnAnnouncedRouteAcrossARestart`.
