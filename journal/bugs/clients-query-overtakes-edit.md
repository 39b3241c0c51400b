# A query overtook an acknowledged edit

**Found by** an independent tester (a model).

**Symptom.** Just after a large edit, a dry run counted 0 connections that the edit then cut, and `delete-connections --blocked`
deleted a connection that was allowed again.

**Cause.** A switch prepares large updates in the background, but started queries at once. A query named no epoch.

**Fix.** A query has `min_epoch`, the controller's head. A trace, listing, dry run or deletion waits up to 2 s for it, and
otherwise fails for that host without having run. Counters and status need no policy, and do not wait. The relay sends a watermark
ahead of a query, since a switch whose tenants are quiet would otherwise wait for its next lease.

Checking `applied_epoch` in the answer was rejected: it comes too late for a deletion, and is read at the scan's end.

**Cost.** One small message for each switch and query, if the epoch has advanced. A switch of 0.2.0 ignores `min_epoch`.

**Test.** `QueryServiceTest.DeletionOfBlockedConnectionsWaitsForTheEditThatAllowsThem`, and
`tests/e2e/test_query_completeness.py`.
