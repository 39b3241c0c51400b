# A restore could not end while pushes were lost

**Found by** `TwoHostFaultTest.CutOffEndReceivesFromAnEndWithoutAnEntry`, which loses every push. 4257315 wrongly let pushes through during that test's restore.

**Symptom.** A wiped switch had read every holder, and still did not finish its restore.

**Cause.** Since [holders refill each other](replicas-not-refilled-while-host-is-down.md), a restore ends with a current answer from each holder. It asked for that with an empty push.

**Fix.** A restore asks with a lookup, which checks the same token and which 0.2.0 answers too.

**Cost.** None.

**Tests.** That test, in its original form. `ReplicaRetentionTest.RestoreReadsAgainAHolderThatHasCopiedAnUnreadReplica` shows that the answer is still required.
