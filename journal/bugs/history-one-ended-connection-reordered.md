# A cut-off switch reordered connections whose entry only the sender retains

**Found by** an independent tester (a model).

**Symptom.** After an edit and a restart of the cut-off receiver, up to a quarter of such connections' segments arrived late.

**Cause.** A packet whose stamp has no lease waits for its sender's verdict. A later one overtook it after one replay, because only an
entry can adopt the later stamp and so release the first.

**Fix.** No packet overtakes an allowed one that waits for a lease or a verdict.

**Cost.** If no answer comes, the connection's later packets wait until the first is dropped: 250 ms, or up to 2 s after a start.

**Test.** `HeadOfLineTest.SegmentWithoutAnEntryDoesNotOvertakeOneThatAwaitsAVerdict`.
