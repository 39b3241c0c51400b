# A migration reordered a connection

**Found by** the fix of [an earlier bug](bug-history-restart-reorders-established-connection.md), as its remainder.

**How it showed.** A packet waited at a port's paused previous host, and arrived after later ones that went directly.

**Cause.** The two paths have no common queue, and the header has no sequence number.

**Fix.** A sender only moves to later bindings. So the new host records for each flow the latest binding to which a delivered
packet was sent, and drops a redirected packet for an earlier one as `overtaken`. It keeps that record until 5 s after the
previous hosts and the peers have applied the binding.

**Cost.** Such a packet is lost instead of late; a migration could already lose a few. Meanwhile each delivery to the port
updates a hash table of up to 1 MB. The fix caused [a regression](bug-core-restarted-sender-dropped-as-overtaken.md).

**Limits.** The record does not survive a restart of the new host, and starts afresh at 57,344 flows. The previous host still
delivers to its own device until it learns of the migration or its lease ends.

**Not chosen.** Holding direct packets until the previous host has drained: it may be dead, and every connection would stall.

**Test.** `test_a_redirected_packet_is_not_overtaken` and `RedirectOrderTest`.
`test_a_packet_is_not_overtaken_after_the_order_record_is_lost` shows the loss of the record, and is expected to fail.
