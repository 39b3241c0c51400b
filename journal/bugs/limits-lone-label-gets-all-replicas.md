# The first host of a zone or a rack became a holder of every host

**Found by** an independent tester (a model).

**Symptom.** With one of 64 hosts labelled, its table had 120 MiB, against a median of 7.

**Cause.** The spread over zones, racks and machines ignored their sizes.

**Fix.** `RankHolders` finds the domains whose hosts the spread would give over 9 owners each, for which a table is sized. In the order of their numbers, each such host is a candidate for the next 9 owners.
The labelled host's table now has 18 MiB, as has the largest of the others; the median is 8.

The bound yields to the promise about a zone's loss: with three labelled zones, a labelled owner that has fewer than two other hosts outside its zone may use all of them.
No choice keeps both there. With zones of 60, 1 and 1 hosts, two hosts must hold the replicas of 60.

| Option | Result |
| --- | --- |
| Only the first hosts by hash. | With 9 of them, 8% of the owners would miss one of three equal zones. |
| 4 owners on average, by that hash. | The test's host got 11. |
| 6 evenly spaced owners, from a hashed offset, without an exception. | Committed and undone. An independent tester (a model) showed that with zones of 9, 1 and 1 hosts the offsets collided, five hosts had all their holders in their own zone, and its wipe ended 20 of 72 connections. |
| Bound every host, not only those of small domains. | Not built. It would leave an owner 9 candidates instead of 24. So the hash still gives a few hosts of a large fleet over 9 owners, which fills a table only if those hosts' own are nearly full. |

**Cost.** Most hosts have no holder in a zone with under a ninth of the fleet. Adding, removing or labelling a host can move the replicas that such a zone holds.

**Tests.** `LabelledFleetTest`, and `EachOwnerHasTwoHoldersOutsideItsZoneWhateverTheSizesOfThreeZones`.
