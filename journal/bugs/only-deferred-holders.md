# A port whose only holders were deferred opened no connection within its host

**Found by** the simulator: `routers-recovery` 7100405.

**Symptom.** A segment was 570 ms late.

**Cause.** Two deferred holders returned and completed the restore, so the two silent ones were delisted. A deferred holder was listed anew only beside a filled undeferred one,
and none was left. An open needs one acknowledgement, and a deferred holder's does not count.

**Fix.** If only deferred holders answer and two are filled, the first is listed anew. The other keeps its replica until that one is filled.

**With one such holder.** `workers` 305 had a single one, which cannot be listed anew, and a datagram was 1 s late. Its acknowledgement now counts for other protocols than TCP, whose copies a deferral leaves valid.
A TCP connection within the host, or with the outside, still waits until a second holder answers (open). Listing the first anew would discard the only replica of every older connection.

**Test.** `DeferredHoldersThatAloneAnswerAreListedAnew`. In `KnownIssueSoleHolderThatIsDeferredServesNewConnections` a datagram passes, and the TCP part is expected to fail.
