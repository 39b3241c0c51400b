# A denied UDP flow passed again after a partition

**Found by.** An independent tester (a model).

**Symptom.** The client of a denied flow sent for 190 s. Then the server sent during a 190 s partition, after which both
directions passed.

**Cause.** The client's switch dropped the datagrams itself, so the server's entry expired. The client's then expired
during the partition.

**Fix.** A switch that drops its VM's datagram on a blocked entry tells the other end, which extends its own entry.

**Cost.** One message a second for each such flow, and at most one for each datagram above 3,500 flows. A switch of
0.2.0 takes it for a verdict request.

**Still open.** If the switches cannot communicate during either VM's turn, each entry expires in the other's turn.
Neither switch can tell that from an idle flow, so a fix must keep entries until the other end agrees to their expiry.

**Test.** `FlowRetentionTest.DeniedFlowStaysBlockedAfterAPartition`.
