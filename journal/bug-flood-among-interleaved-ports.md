# A flooder whose ports alternated with others' stayed in the shared queue

**Found by** a review of the journal (a model).

**Symptom.** On a host where two tenants' 4,800 port numbers alternate, a flood from one port cost the other tenant packets.

**Cause.** The steering program listed every port of the flooder. The kernel limits its size, so the flooder was never isolated.

**Fix.** If the program cannot hold all keys, it lists only those that were seen in the backlog.

**Cost.** On such a host, the program is rebuilt for each batch that shows further flooding ports.

**Still open.** A flood that itself comes from about 1,000 or more non-adjacent ports does not fit either. An eBPF map has no such limit, but needs a privilege that the switch does
not have. `test_flood_from_thousands_of_ports_costs_a_neighbour_no_packet` is expected to fail.

**Test.** `test_flood_among_interleaved_ports_costs_a_neighbour_no_packet`, `SocketGroupTest.FloodingKeysLeaveInOrderIfTheProgramCannotHoldAll`.
