# The first host of a zone or a rack became a holder of every host (open)

**Found by** an independent tester (a model).

**Symptom.** With one of 64 hosts labelled, its table had 120 MiB, against a median of 7.

**Cause.** The spread over zones, racks and machines ignored their sizes.

**Tried, and undone.** `RankHolders` found the domains whose hosts the spread would give over 9 owners each, for which a table is sized. Such a host is a candidate for at most 6 owners, evenly spaced in the order of their numbers.

**Rejected.** Taking only the first hosts by hash: with 9 of them, 8% of the owners would miss one of three equal zones.
Offering it to 4 owners on average, by that hash, gave the test's host 11.

**Why it was undone.** An independent tester (a model) showed that it broke the promise about a zone's loss (fix5-large-zone-keeps-all-replicas). With zones of 9, 1 and 1 hosts the hashed
offsets collided, five hosts had all their holders in their own zone, and its wipe ended 20 of 72 connections. That is worse than a large table.

**To try.** Take the offset from a host's index among the scarce ones, and leave each owner two candidates outside its zone once three zones are labelled.
