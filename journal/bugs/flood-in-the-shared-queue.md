# A flood that stayed in the shared queue cut its neighbours

**Found by** a review of the journal (a model), where it was listed as a remaining limit.

**How it showed.** A hypervisor put two tenants' frames into one `UDP_SEGMENT` batch, and one of them flooded a TUN VM.
The other lost packets. A third tenant, which shared no batch, received 4 of its 400 packets until the flood ended.

**Cause.** The kernel steers a batch whole, so the first two tenants stay in the shared queue, which drops blindly. The
third gets its own socket. To keep its packets in order, that was read only once the shared queue had run empty, which
under a flood is never.

**Fix.** A new socket waits only for as many bytes as its predecessor held at the move. And once the shared queue has used
three quarters of its room, the reader drops the datagrams of a tenant that sends at least 16 times as much as another there.
That also covers a flooder whose ports are too many for the steering program.

| Flood | Lost by the second tenant, of 400: without the drops | with them |
| --- | --- | --- |
| one sender, 50 batches between pauses of 1 ms | 279 | 0, 0 |
| two senders at full speed | 383 | 10, 19, 26 |

The third tenant now receives all 400 during either flood.

**What remains.** A flood that is faster than the switch can read still overflows the queue for the tenants that share its
batches. The kernel chooses the socket before it splits a batch, so only the hypervisor can separate them, as
docs/attaching-vms.md asks. With `UDP_GRO` a full socket drops the batch whole, and without it the kernel splits the batch into that one socket.
A socket filter could drop the flooder's segments there, but all of them, and only without `UDP_GRO`.
`test_flood_costs_a_neighbour_in_its_gso_batches_no_packet` is expected to fail.

**Cost.** A `getsockopt` for each read while the shared queue has an uneven backlog.

**What failed.** Comparing only the tenants whose datagrams had been read. The light tenant's first datagram was seconds deep in
the queue, so the drops began too late.

**Tests.** `SocketGroupTest.FlooderThatSharesGsoMessagesLosesOnlyItsOwnDatagrams` and
`TenantThatLeavesIsReadAlthoughTheSharedQueueNeverEmpties`.
