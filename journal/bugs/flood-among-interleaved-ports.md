# A flooder whose ports alternated with others' stayed in the shared queue

**Found by** a review of the journal (a model).

**Symptom.** On a host where two tenants' 4,800 port numbers alternate, a flood from one port cost the other tenant packets.

**Cause.** The steering program listed every port of the flooder. The kernel limits its size, so the flooder was never isolated.

**Fix.** If the program cannot hold all keys, it lists only those that were seen in the backlog.

**Cost.** On such a host, the program is rebuilt for each batch that shows further flooding ports.

**Second fix.** A flood that itself came from about 1,000 or more non-adjacent ports did not fit either, because each took four of the 4,096 instructions.
If the ranges do not fit, the program now tests bitmaps: three instructions for 32 consecutive numbers, or one for a solitary key.

**Third fix.** That still limited a host to about 3,500 flooding ports, and to fewer with Debian's default `net.core.optmem_max`. The program now steers by
source address, whatever its ports ([worker-independence.md](../worker-independence.md)).

**Limit.** A flooder that shares its address with other tenants is listed by ranges of port numbers, of which about 1,000 fit. Beyond that its frames are shed.

**Test.** `test_flood_among_interleaved_ports_costs_a_neighbour_no_packet`, `test_flood_from_thousands_of_ports_costs_a_neighbour_no_packet`,
`test_flood_from_sparse_port_numbers_costs_a_neighbour_no_packet` and `ThousandsOfAlternatingKeysLeaveWithTheirTenants`.
