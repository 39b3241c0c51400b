# A guest that may claim an address kept its dead owner as a next hop

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** Its routes through a virtual IP failed for 35 to 43 s after a failover.

**Cause.** [The first fix](guests-announcement-fails-dad.md) announced nothing to such a guest. A claim overrides the MAC address only for the destination, not for a next hop.

**Fix.** IPv4 is announced to every guest again, as by 0.4.0. For IPv6 such a guest gets a solicitation from the address, which updates its cache and is no duplicate.

**Test.** `test_a_guest_that_may_claim_an_address_learns_its_new_owner`.
