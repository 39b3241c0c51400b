# A port whose only holders were deferred opened no connection within its host

**Found by** the simulator: `routers-recovery` 7100405.

**Symptom.** A segment was 570 ms late.

**Cause.** Two deferred holders returned and completed the restore, so the two silent ones were delisted. A deferred holder was listed anew only beside a filled undeferred one,
and none was left. An open needs one acknowledgement, and a deferred holder's does not count.

**Fix.** If only deferred holders answer and two are filled, the first is listed anew. The other keeps its replica until that one is filled.

**Test.** `DeferredHoldersThatAloneAnswerAreListedAnew`.
