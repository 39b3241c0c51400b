# A repeated `port migrate` failed with a piped token

**Found by** an independent tester (a model), in [an earlier fix](clients-rollback-wait-returns-early.md).

**Symptom.** With `--token-file /dev/stdin` and the port already on the host, the command exited with 2.

**Cause.** It created a second client for the port's project, which read the file again.

**Fix.** The one client selects that project.

**Test.** `test_a_repeated_migration_reads_a_piped_token_once`.
