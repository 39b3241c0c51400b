# A listing omitted connections without a warning

**Found by** an earlier developer (a model), as a lead, and reproduced by another.

**Symptom.** An initiator's host had lost an idle connection's entry, and its tunnel to the responder's host was cut. Both answered the controller.
`connections` counted 0, with no `unanswered_hosts`. Dry runs use the same scan.

**Cause.** `ListingVerifier` guessed from the last packet when a query had no answer, and for every connection once a scan had waited 1.5 s. It reported neither.

**Fix.** The answer lists the initiators' hosts of those connections, and the controller adds them to `unanswered_hosts`, like any other host whose share is unknown.

**Cost.** The warning also appears when the guess is right: for a peer that runs 0.2.0, or that restores its table for over 1 s.

**Test.** `test_a_listing_names_a_host_that_its_peer_cannot_ask`.
