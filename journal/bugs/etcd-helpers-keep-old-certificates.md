# An etcd member's helper processes kept their old certificates

**Found by** an independent tester (a model).

**Symptom.** After `rotate certificates`, a member's maintenance process could not reach a restarted member once the old certificate had expired.
Members that had started with expired certificates kept waiting for each other after the renewal.

**Cause.** etcd reads its certificate for each connection, so the rotation signals nothing on that node. The maintenance process reread the files only when
its own member failed to answer, and the start-up loop never did.

**Fix.** Both compare the files' fingerprints in each round, and reconnect after a change.

**Cost.** Reading two small files in each round.

**Test.** `test_etcd_members_reach_each_other_after_their_replaced_certificates_expire` and
`test_etcd_members_that_started_with_expired_certificates_use_the_renewed_ones`.
