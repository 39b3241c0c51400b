# For 3 s after a partition, a host had only two holders

**Found by** an independent tester (a model), as a lead: three wipes 2.9 s after a partition had healed ended connections that were 18 s old.

**Symptom.** Of five hosts, two were partitioned while opens waited for their holders. From the partition's end, a connection within one of them had three copies for 3.05 s.

**Cause.** The switch repeats its request to delist the silent holders, and the controller executes it as soon as the partition ends, before they have answered.
The planner then avoided them for 3 s, like holders that answer pings but store nothing, although it had no other candidate.

**Fix.** If too few other candidates are usable, a delisted holder that answers a ping is listed anew at once. It is avoided only if it then fails again.

**Cost.** One more listing and delisting of a holder that answers only pings.

**Tests.** `ConnectionHasItsCopiesSoonAfterAPartition`, which fails without the fix, and `HolderThatAnswersOnlyPingsIsRarelyListedAnew`.
