# A cut-off sender lost packets at each restart, long after their destination had migrated

**Found by** an independent tester (a model). It was a regression of [the redirect order](redirected-packet-overtaken.md).

**Symptom.** For up to 640 ms after `node restart`, a one-way flow's packets were dropped as `overtaken`.

**Cause.** The receiver assumes that a sender never returns to an earlier binding. Announced routes were in private memory,
so the new process sent through the previous host until the next announcement.

**Fix.** `LearnedRoutes` keeps them with the table.

**Cost.** A new kind of page in the unreleased table format 3: 8 KiB for each 341 routes. The first is allocated at the start,
since a full segment at first lost every route. The others are freed once all routes are applied.

**Second fix.** A sender whose segment is full forgets the routes beyond those 341, and release 0.2.0 saves none, so both still lost packets.
The receiver now records a direct delivery only if its sender cannot go back: the header has the port's binding, or a send time, which 0.2.0 never
sets. A sender that could not save the route puts the value 224 in place of the send time.

**Its cost.** Those two kinds of cut-off sender get no protection against reordering, as in 0.2.0. Without a sequence number, their new packets look
exactly like old ones that waited at the previous host, and a late packet is better than a lost one. A packet with 224 also has no serial number for `tunnel_loss`.

**Not chosen.** A message from the restarted sender that clears the receiver's record: it can be lost, and a restart within 0.2.0 sends none.
Simply omitting the send time: the receiver would pair ICMP replies as for 0.2.0.

**Test.** `RedirectOrderTest.CutOffSenderKeepsAnAnnouncedRouteAcrossARestart` and `LearnedRoutesTest`.
For the second fix, `test_a_cut_off_sender_loses_no_packet_in_its_upgrade` and `CutOffSenderThatCannotSaveARouteLosesNoPacketAtARestart`.
