# A deletion counted one connection twice

**Found by** an independent tester (a model), as a lead.

**Symptom.** A UDP responder had lost its entry and then sent first. `connections` listed one flow, but `delete-connections` reported two at the
initiator and none at the responder.

**Cause.** That end's new, tentative entry has the initiator's orientation, although the other end's confirmed entry overrides it. Listings knew that, and deletions did not.

**Fix.** A deletion counts such an entry as the responder's end. It costs nothing.

**Not changed.** Until the confirmed end has sent again, or if both entries are tentative, each VM has opened a flow of its own. Listings and deletions both count two.

**Test.** `test_a_flow_that_both_ends_hold_as_initiator_is_counted_once`.
