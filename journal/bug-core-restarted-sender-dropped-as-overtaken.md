# A cut-off sender lost packets at each restart, long after their destination had migrated

**Found by** an independent tester (a model). It was a regression of [the redirect order](bug-redirected-packet-overtaken.md).

**Symptom.** For up to 640 ms after `node restart`, a one-way flow's packets were dropped as `overtaken`.

**Cause.** The receiver assumes that a sender never returns to an earlier binding. Announced routes were in private memory,
so the new process sent through the previous host until the next announcement.

**Fix.** `LearnedRoutes` keeps them with the table.

**Cost.** A new kind of page in the unreleased table format 3: 8 KiB for each 341 routes. The first is allocated at the start,
since a full segment at first lost every route. The others are freed once all routes are applied.

**Limits.** A sender whose segment is full forgets the routes beyond those 341. A process of release 0.2.0 saves none, and the receiver
cannot make up for that: without a sequence number, its new packets look exactly like old ones that waited at the previous host.

**Test.** `RedirectOrderTest.CutOffSenderKeepsAnAnnouncedRouteAcrossARestart` and `LearnedRoutesTest`.
`test_a_cut_off_sender_loses_no_packet_in_its_upgrade` shows the limit of 0.2.0, and is expected to fail.
