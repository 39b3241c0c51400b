# `trace` named the wrong owner of an address after the sender lost its entry

**Found by** an independent tester (a model).

**Symptom.** A virtual IP's second owner opened a connection, and the server's switch was wiped before replication. `trace` of the
server's next packet showed `policy_denied` at the preferred owner. The packet was delivered to the second.

**Cause.** `Tracer::TraceOutbound` used `ChooseRemotePort` alone. Forwarding corrects that choice by an owner query.

**Fix.** The source's switch asks the owners under the same conditions as forwarding, and repeats the trace until they have answered.
A traced segment has no sequence numbers, so its answers would misroute a real one: a trace has its own kind of query, which reports
the time of the entry's last packet. It records no hint.

**Cost.** Such a trace waits a round trip, or 250 ms for a silent owner.

**Second fix.** Among several owners that retain a TCP tuple, the one that was used last won, so a previous owner's retransmission
misled the trace. The VM has only the connection of the latest handshake. A switch already told a datagram flow's previous owner of a change,
and now does so for TCP too. That owner keeps one bit in its entry's provenance until its next handshake. Only a trace reads it.

**Limits.** A trace has no sequence numbers, so without that bit it still names the owner that was used last. The bit is missing if the
message was lost, if the previous owner has since migrated or been wiped, or if the sender had lost its entry before the second handshake too.
Handshake times would cover the last case, but an entry has no room for one.

**Not chosen.** Tracing at every owner's host from the controller: it would repeat the choice among owners in a second place.

**Test.** `test_trace_names_the_owner_that_retains_the_connection`, `LostOwnerTest.TraceNamesTheOwnerThatRetainsTheConnection` and
`ReusedTupleTest.TraceDoesNotMisrouteASegment`.
For the second fix, `ReusedTupleTest.TraceNamesTheOwnerWithTheLatestHandshake` and `test_trace_names_the_receiver_among_owners_that_retain_a_tuple`,
whose second case shows the limit and is expected to fail.
