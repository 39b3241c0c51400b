# A flow record omitted a SYN that was repeated after its SYN-ACK

**Found by** an independent tester (a model). Release 0.4.0 has it.

**How it showed.** The client repeats its SYN after its switch has delivered the SYN-ACK. The `close` record had 3 packets of 4.

**Cause.** A SYN is counted on its SYN entry. The SYN-ACK had moved those counters to the connection, and the repetition's entry gets none. External connections had the same gap in both directions.

**Fix.** A SYN whose entry has no counters counts on its flow's connection.

**Cost.** One lookup for each such SYN at the logging end, in a project that has a log. Not timed.

**Tests.** `FlowLogTcpTest.SynThatIsRepeatedAfterItsSynAckIsCounted` and `ExternalFlowLogTest.RepeatedOpensAreCountedInBothDirections`.
