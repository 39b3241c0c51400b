# The first host of a zone or a rack became a holder of every host

**Found by** an independent tester (a model).

**Symptom.** With one of 64 hosts labelled, its table had 120 MiB, against a median of 7.

**Cause.** The spread over zones, racks and machines ignored their sizes.

**Fix.** `RankHolders` finds the domains whose hosts the spread would give over 9 owners each, for which a table is sized. Such a host is a candidate for at most 6 owners, evenly spaced in the order of their numbers.

**Rejected.** Taking only the first hosts by hash: with 9 of them, 8% of the owners would miss one of three equal zones.
Offering it to 4 owners on average, by that hash, gave the test's host 11.

**Cost.** Most hosts have no holder in a zone with under a ninth of the fleet. Adding or removing hosts can move the replicas that such a zone holds.

**Tests.** `LabelledFleetTest`.
