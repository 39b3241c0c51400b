# A denied UDP flow expired while a QoS limit dropped its datagrams

**Found by** an independent tester (a model).

**How it showed.** A client at its egress limit kept sending on a denied flow for 195 s. Both entries expired, the server's next datagram opened the flow in reverse, and the client's passed as replies.

**Cause.** A packet is metered before its entry is used, and that drop alone did not call `Tracker::ExtendTimeouts`.

**Fix.** `DropLimitedPacket` calls it. That also keeps an allowed flow's entry.

**Cost.** One lookup for each dropped packet, in a bucket that the lookup stage has prefetched.

**Rejected.** Extending timeouts for every packet at its arrival would repeat on the fast path what `RecordPacket` does there.

**Test.** `MeteringTest.DatagramsThatALimitDropsKeepTheirFlowBlocked`.
