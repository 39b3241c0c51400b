# A flooder whose ports alternated with others' stayed in the shared queue

**Found by** a review of the journal (a model).

**Symptom.** On a host where two tenants' 4,800 port numbers alternate, a flood from one port cost the other tenant packets.

**Cause.** The steering program listed every port of the flooder. The kernel limits its size, so the flooder was never isolated.

**Fix.** If the program cannot hold all keys, it lists only those that were seen in the backlog.

**Cost.** On such a host, the program is rebuilt for each batch that shows further flooding ports.

**Second fix.** A flood that itself came from about 1,000 or more non-adjacent ports did not fit either, because each took four of the 4,096 instructions.
If the ranges do not fit, the program now tests bitmaps: three instructions for 32 consecutive numbers, or one for a solitary key.

**Limit.** By that arithmetic a host isolates about 3,500 flooding ports with arbitrary numbers, and about 20,000 that alternate one by one. More that lie
between other tenants' cannot be listed in a classic program, whose size is fixed. An eBPF map has no such limit, but needs a privilege that the switch does not have.

**Test.** `test_flood_among_interleaved_ports_costs_a_neighbour_no_packet`, `SocketGroupTest.FloodingKeysLeaveInOrderIfTheProgramCannotHoldAll`.
For the second fix, `test_flood_from_thousands_of_ports_costs_a_neighbour_no_packet` and `ThousandsOfAlternatingKeysLeaveWithTheirTenants`.
