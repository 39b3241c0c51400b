# A restarted switch sent packets to a gateway that had long been down

**Found by** an independent tester (a model). Five planned restarts lost 36 to 74 datagrams, without a counted drop.

**Cause.** The gateways' answers were not handed over, and without any the selector ranked all gateways alike.

**Fix.** A handover carries the answers. A process without them holds outbound packets until the first pong, or for 250 ms if none comes. That is one after a kill,
a successor of 0.4.0, or a host that gets its first public address, as by a migration.

**Rejected.** Holding alone: the first pong selects one gateway for all flows for an instant, which can reorder a handover's backlog.

**Cost.** One round trip for those first packets, if there are several gateways. Each outbound packet has one more comparison.

**Test.** `GatewayHandoverTest.ANewProcessSendsNothingToADeadGateway`.
