# A migration makes unfinished handshakes `established`, and they keep the quota for 5 days (open)

**Found by** an independent tester (a model).

**How it showed.** 100 SYNs were answered and never acknowledged, and the server migrated. After 140 s all were listed as `established`, and a new SYN was dropped as `quota_exceeded`.

**Cause.** The end of a handshake is not replicated, so every copy counts as established.

**Failed attempt.** 40d29c2b took the state from [the previous host's answers](../tcp-phase-at-migration.md). An outdated answer then [ended an established connection](stale-opening-phase-ends-connection.md), which is worse, so that part was undone.

**To try.** Record the previous binding in the placement, and take a handshake's phase only from that binding's table. That alone is [still unsafe in two ways](../tcp-phase-at-migration.md#what-was-undone).

**Test.** `core-migration-establishes-half-open-connections` in tests/open_bugs is expected to fail.
