# A gateway's planned restart lost fragmented datagrams to SNAT addresses

**Found by** an independent tester (a model). Nearly every restart lost one.

**Cause.** The ports of recent first fragments were in private memory. So was the time of the last ping, whose lack made a successor lower its routes for a second.

**Fix.** The handover carries both, with their expiry. A killed gateway still loses them.

**Cost.** About 20 bytes of the handover's state for each first fragment of the last 2 s; under a flood, up to 10 MB.

**Test.** `GatewayHandoverTest.ASuccessorKeepsItsRoutesAndForwardsTheRestOfADatagram`.
