# `trace` named the wrong owner of an address after the sender lost its entry

**Found by** an independent tester (a model).

**Symptom.** A virtual IP's second owner opened a connection, and the server's switch was wiped before replication. `trace` of the
server's next packet showed `policy_denied` at the preferred owner. The packet was delivered to the second.

**Cause.** `Tracer::TraceOutbound` used `ChooseRemotePort` alone. Forwarding corrects that choice by an owner query.

**Fix.** The source's switch asks the owners under the same conditions as forwarding, and repeats the trace until they have answered.
A traced segment has no sequence numbers, so its answers would misroute a real one: a trace has its own kind of query, which reports
the time of the entry's last packet. It records no hint.

**Cost.** Such a trace waits a round trip, or 250 ms for a silent owner.

**Limits.** If several owners retain the TCP tuple, a real segment's numbers may select another than the one that was used last.

**Not chosen.** Tracing at every owner's host from the controller: it would repeat the choice among owners in a second place.

**Test.** `test_trace_names_the_owner_that_retains_the_connection`, `LostOwnerTest.TraceNamesTheOwnerThatRetainsTheConnection` and
`ReusedTupleTest.TraceDoesNotMisrouteASegment`.
`test_trace_names_the_receiver_among_owners_that_retain_a_tuple` shows the limit, and is expected to fail.
