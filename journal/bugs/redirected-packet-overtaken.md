# A migration reordered a connection

**Found by** the fix of [an earlier bug](history-restart-reorders-established-connection.md), as its remainder.

**How it showed.** A packet waited at a port's paused previous host, and arrived after later ones that went directly.

**Cause.** The two paths have no common queue, and the header has no sequence number.

**Fix.** A sender only moves to later bindings. So the new host records for each flow the latest binding to which a delivered
packet was sent, and drops a redirected packet for an earlier one as `overtaken`. It keeps that record until 5 s after the
previous hosts and the peers have applied the binding.

**Cost.** Such a packet is lost instead of late; a migration could already lose a few. Meanwhile each delivery to the port
updates a hash table. The fix caused [a regression](core-restarted-sender-dropped-as-overtaken.md).

**Second fix.** The record was lost at a restart of the new host, at a new `udp_address`, and at 57,344 flows. It is now kept in [`PortRows`](kill-loses-rest-of-datagram.md),
with 16 bytes for each flow and a hash that is the same in every process. It also lists the previous hosts: a silent one is delisted after 1.8 s, and a restarted
switch would stop waiting for it. Its limit is 57,344 flows more than twice the port's entries, and a full record keeps its flows.

**Limits.** A restart loses the records beyond the 16 MiB of `PortRows`, about a million flows. The previous host still
delivers to its own device until it learns of the migration or its lease ends.

**Still open.** An independent tester (a model) showed that a wipe of the new switch discards the record, so the earlier packet arrives late. Keeping it would need replication
to other switches before each flow's first direct delivery, which was not attempted. The `wipe` case of the last test below is expected to fail.

**Not chosen.** Holding direct packets until the previous host has drained: it may be dead, and every connection would stall. Dropping every redirected packet
once the record is lost: that loses those that are in order, and cuts off a sender that has no route.

**Test.** `test_a_redirected_packet_is_not_overtaken` and `RedirectOrderTest`.
`test_a_packet_is_not_overtaken_after_the_order_record_is_lost` covers the second fix.
