# A SYN-ACK reached another owner whose SYN had a slightly lower number

**Found by** an independent tester (a model). It was a regression of the fix for Fast Open.

**Symptom.** Two owners had an unanswered SYN on one tuple, under 64 KiB apart. The answer to the higher one went to the preferred owner.

**Cause.** A SYN-ACK may acknowledge that much data, so it matched both notes, which ranked alike.

**Fix.** The nearest note wins.

**Test.** `ReusedTupleTest.SynAckReachesTheOwnerWithTheNearestSyn`.
