# A connection with only one entry was misreported

**Found by** an independent tester (a model).

**Symptom.** After a long denial, a UDP flow resumed with one end's entry. Each delivered reply counted as `policy_denied` and as
a rule hit, and traced as dropped. If the initiator had lost its entry, listings and dry runs omitted the connection.

**Cause.** A switch without an entry counted the refused open, and then sent the datagram for the other end to decide. Scans
showed only initiators' entries.

**Fix.** The receiver counts such a denial, and only if it drops the datagram. The header already says that the sender denies the
open.

An entry is still never copied from the other end, since that could give a wrong verdict. Instead a responder's entry gets a mark
that only listings read. It is set by a packet without an entry, or by a message that the initiator's switch sends when it
receives a reply without having an entry, or when its blocked entry expires. A packet with an entry clears it. The same mark hides
a tentative entry that the other end overrides, which was listed as a second connection.

Reconciling both ends in the controller was rejected: it needs every connection's key, a million for one listing.

**Cost.** One peer message a second for each active connection without an initiator's entry. A marked entry's packets take the
slow path.

Two gaps remain. If a wipe loses an initiator's entry before it is replicated, or a marked entry migrates, the connection is
unlisted until its next delivered packet ([fixed since](idle-connection-unlisted.md)). And a datagram that is refused for a quota or a lease, yet delivered by the other end's
entry, still counts as dropped.

**Test.** `InspectionTest.ConnectionWithoutTheInitiatorsEntryIsListedOnce`, `ConnectionWithoutTheRespondersEntryHasNoDrops` and
`BlockedFlowStaysListedWhileOnlyItsResponderSends`.
