# A repeated `rollback --wait` returned early

**Found by** an independent tester (a model), as a twin of [the same in `apply`](clients-apply-wait-returns-early.md).

**Symptom.** It exited with 0 while a cut-off host still delivered a packet that the rollback denies. A repeated `port migrate --wait` likewise ignored the previous host.

**Cause.** The repetition changes nothing, so its epoch affects no host.

**Fix.** Both also wait for the project's earlier epochs; `port migrate` only if the port is on that host already.

**Cost.** Up to 2 s more in a busy project.

**Tests.** `test_a_repeated_rollback_waits_for_the_first` and `test_a_repeated_migration_waits_for_the_first`.
