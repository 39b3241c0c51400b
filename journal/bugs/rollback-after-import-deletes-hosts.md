# A rollback after `restore --other-cluster` deleted hosts

**Found by** an independent tester (a model), by reading.

**Symptom.** After an import into a cluster with 21 hosts, one project's rollback restored a deleted group and its two rules, and 18 hosts were left.

**Cause.** A kept host or port kept its number unless a resource of the backup had it. The backup's history also identifies deleted resources by
number, and a rollback writes them back under it.

**Fix.** Those numbers count as used too. A store that 0.2.0 has imported may already have the conflict, so a rollback gets 409 rather than overwrite a
resource of another kind. Renumbering the deleted resource instead would mean rewriting every reference to it in the history.

**Cost.** A restore parses the backup's history. More imports renumber a host, which ends the established connections, as `restore` says.

**Test.** `test_a_rollback_after_an_import_keeps_the_hosts` and `RestoredCatalogTest.RollbackDoesNotOverwriteAHostWithTheNumberOfADeletedGroup`.
