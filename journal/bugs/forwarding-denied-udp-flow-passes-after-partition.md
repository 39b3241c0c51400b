# A denied UDP flow passed again after a partition

**Found by.** An independent tester (a model).

**Symptom.** The client of a denied flow sent for 190 s. Then the server sent during a 190 s partition, after which both
directions passed.

**Cause.** The client's switch dropped the datagrams itself, so the server's entry expired. The client's then expired
during the partition.

**Fix.** A switch that drops its VM's datagram on a blocked entry tells the other end, which extends its own entry.

**Cost.** One message a second for each such flow, and at most one for each datagram above 3,500 flows. A switch of
0.2.0 takes it for a verdict request.

A partition that lasts for both VMs' turns needed [another fix](denied-flow-expires-during-partition.md).

**Test.** `FlowRetentionTest.DeniedFlowStaysBlockedAfterAPartition`.
