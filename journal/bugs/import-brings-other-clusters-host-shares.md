# An import brought the counts of the other cluster's removed hosts

**Found by** an independent tester (a model).

**Symptom.** A cluster that had carried nothing reported packets, and for ever named an unanswered host that it never had.

**Cause.** `MergeHostShares` kept a backup's shares also if the backup was another cluster's.

**Fix.** An import keeps only this cluster's.

**Test.** `ImportOmitsWhatTheOtherClustersRemovedHostsHadCounted`.
