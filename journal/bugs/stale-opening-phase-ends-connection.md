# A former host's stale handshake phase ended an established connection

**Found by** an independent tester (a model). It is a regression of [carrying the TCP phase](../tcp-phase-at-migration.md). Release 0.4.0 keeps the connection.

**Promise.** P2 for external connections, which holds through migrations and any two wipes.

**How it shows.**

1. A VM on host A receives a SYN-ACK, and A's switch is killed before the VM's ACK.
2. The port migrates to B, where the connection carries data.
3. B's switch is killed or wiped, and A's starts again.
4. The port migrates to C, which lists the connection as `opening`.

After 135 idle seconds, a SNAT connection passed nothing more (`no_connection`), with the kill and with the wipe. It continued if B ran throughout, or if A had seen the ACK.
A connection between two VMs gets the same state, but has a second entry at its other end.

**Cause.** A's former table still has the unfinished handshake, because no push of B has reached it. Only B's table could override that, and the other holders report no phase.
`MergeTcpPhase` (`src/switch/conntrack/record.cc`) checked whether its own host has lost a table, but not whether another host has had the port since the record's table did. So the entry got the handshake timeout of 120 s. A stray RST that only B had seen undone would likewise have given 3 hours.

**Fix.** Read answers no longer report an unfinished handshake or an unconfirmed close. That reopens [the lesser bug](core-migration-establishes-half-open-connections.md). [An exact fix](../tcp-phase-at-migration.md#what-was-undone) was not built.

**Test.** `test_an_established_connection_gets_no_handshake_timeout_after_two_evacuations`, and `TcpTest.FormerHostsPhaseShortensNoTimeout` for both phases.
