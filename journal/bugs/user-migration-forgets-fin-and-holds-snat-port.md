# A connection that was half closed when its port migrated kept its SNAT port for 5 days

**Found by** an independent tester (a model).

**How it showed.** A server closed 8,192 idle connections, the client's port migrated, and the client closed them. 40 s later, new connections were dropped as `snat_ports_exhausted`.

**Cause.** A record said only whether the connection was closed. The new host saw one FIN.

**Fix.** The new host takes the first FIN and its number from [the previous host's answers](../tcp-phase-at-migration.md).

**Test.** `TcpTest.HalfClosedConnectionEndsAfterAMigration`.
