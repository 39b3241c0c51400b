# A host of 0.4.0 that was removed and registered again counted its rule hits twice

**Found by** two independent testers (models), the second as fix4-readded-host-doubles-rule-hits, in the fix of [user-host-removal-erases-usage](user-host-removal-erases-usage.md).

**Cause.** A removed host's share names the start of its table's counting, by which the host is recognised if it returns. A switch of 0.4.0 gives none with its
rule hits, so after its upgrade it looked like another table.

**Fix.** The removal asks for the usage first, and takes the start from that answer.

**Cost.** One more round trip for each 32 projects of the removed host.

**Test.** `test_a_host_of_0_4_0_that_is_registered_again_counts_its_rule_hits_once`.
