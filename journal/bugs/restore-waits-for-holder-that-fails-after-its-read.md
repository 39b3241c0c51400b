# A restore waited for a holder that failed after its read

**Found by** the developers.

**Symptom.** A wiped switch had read two complete replicas. One of those holders then failed, and new connections waited until it returned.

**Cause.** A restore ends with a current answer from each holder that it reads. The planner kept a failed holder that had been read until two others were listed,
although it would have given up the same holder unread.

**Fix.** The rules for an unread holder also apply to a silent one whose answer the restore still needs. Only the replicas of answering holders count as complete for this.

**Cost.** As for an unread holder, the host can list a single holder until it finds another.

**Test.** `ReplicaRetentionTest.RestoreAbandonsOneOfTwoHoldersThatFailsAfterItsRead`.
