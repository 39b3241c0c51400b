# A restarted switch sent packets to a gateway that had long been down

**Found by** an independent tester (a model). Five planned restarts lost 36 to 74 datagrams, without a counted drop.

The simulator's new profile `gateway-handovers` found it too (seed 10 at 31118910): a packet entered 0.6 ms after a handover, while its flow's gateway was down.

**Cause.** The gateways' answers were not handed over, and without any the selector ranked all gateways alike.

**Fix.** A handover carries the answers. A process without them holds outbound packets until the first pong, or for 250 ms if none comes. That is one after a kill,
a successor of 0.4.0, or a host that gets its first public address, as by a migration.

**Rejected.** Holding alone: the first pong selects one gateway for all flows for an instant, which can reorder a handover's backlog.

**Cost.** One round trip for those first packets, if there are several gateways. Each outbound packet has one more comparison. `ForwardFloatingIp/50000/24` ran at 3.43, 3.97 and 2.96 M packets/s, against 3.30, 4.04 and 2.98
at db2537ce, alternately on a loaded machine and with other fixes included.

**Test.** `GatewayHandoverTest.ANewProcessSendsNothingToADeadGateway`.
