# `trace` names the wrong owner of an address after the sender lost its entry (open)

**Found by** an independent tester (a model).

**Symptom.** A virtual IP's second owner opened a connection, and the server's switch was wiped before replication. `trace` of the
server's next packet showed `policy_denied` at the preferred owner. The packet was delivered to the second.

**Cause.** `Tracer::TraceOutbound` uses `ChooseRemotePort` alone. Forwarding corrects that choice by an owner query.

**Fix.** None was attempted, for lack of time. A trace is one synchronous, read-only call on a switch, so it cannot wait for
answers. The controller could trace at each owner's host and choose the one with the connection. A traced TCP segment has no
sequence numbers, so it also matches no owner hint.

**Test.** `test_trace_names_the_owner_that_retains_the_connection`, expected to fail.
