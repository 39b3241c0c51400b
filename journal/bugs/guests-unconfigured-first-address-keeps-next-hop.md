# A guest that had not configured its first IPv6 address kept a dead next hop

**Found by** an independent tester (a model), in [an earlier fix](guests-co-owner-keeps-stale-next-hop.md). No release has it.

**Symptom.** Its routes through a virtual IP went to the dead owner for 26 and 49 s.

**Cause.** The solicitation was for the first fixed IP alone, and Linux ignores one for an address that it lacks.

**Fix.** Each fixed IPv6 address gets one, and so does the link-local address that the MAC address gives.

**Test.** `test_a_guest_that_may_claim_an_address_learns_its_new_owner`.
