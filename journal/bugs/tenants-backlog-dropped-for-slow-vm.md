# A VM with a large firewall lost its backlog

**Found by** an independent tester (a model). After a switch's pause or kill of 1.4 s, a VM with 20,000 nftables rules and its tenant's other VM each lost over 1,000 packets.

**Cause.** `SlowTunWriters` dropped every message older than 250 ms, and held only 4,096. The age limit exists for delivery barriers and handovers, but applied without them.

**Fix.** It applies only to messages that a handover or a barrier waits for. An update's barrier waits only for the tenants that the update changes, so a neighbour's edits
drop nothing. The queue holds 32,768 messages or 32 MiB.

**Cost.** Four times the memory for a flooded slow tenant.

An edit of the tenant still dropped the backlog, until queued messages were [judged again](slow-vm-backlog-dropped-by-edit.md).

**Test.** `SlowTunWritersTest.OldMessageIsWrittenIfNoBarrierWaitsForIt`.
