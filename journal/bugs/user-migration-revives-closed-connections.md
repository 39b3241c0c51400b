# After a migration, dry runs counted finished connections as live, and an edit logged a `cut` for each

**Found by** an independent tester (a model).

**How it showed.** 50 connections were closed and logged as `finished`, and the client migrated. A dry run counted 50, and the edit got 50 `cut` records.

**Cause.** A restored close has a long timeout, since the copy may have missed a new handshake. Listings called it `closing`, and dry runs and the flow log skipped only `closed`.

**Fix.** It is `closed` for all three until a segment shows that it is open. Its timeout is unchanged.

**Test.** `TcpTest.ClosedConnectionStaysClosedAfterAMigration`.
