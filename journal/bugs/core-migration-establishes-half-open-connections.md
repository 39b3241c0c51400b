# A migration made unfinished handshakes `established`, and they kept the quota for 5 days

**Found by** an independent tester (a model).

**How it showed.** 100 SYNs were answered and never acknowledged, and the server migrated. After 140 s all were listed as `established`, and a new SYN was dropped as `quota_exceeded`.

**Cause.** The end of a handshake is not replicated, so every copy counted as established.

**Fix.** The new host takes the state from [the previous host's answers](../tcp-phase-at-migration.md), and gives such an entry the handshake's timeout until a segment completes it.

**Test.** `TcpTest.UnfinishedHandshakeExpiresAfterAMigration`, and `HandshakeThatEndsAfterAMigrationStaysEstablished` for an outdated answer.
