# A dry run's new rule replaced a real rule with the same number

**Found by** an independent tester (a model).

**Symptom.** A dry run that only added an allow rule reported 20 cut connections, if another client created a rule before a switch had answered.

**Cause.** Undoing the dry run freed its numbers, the next real resource got one, and switches apply the deltas to their newest policy.

**Fix.** The catalog does not give a dry run's numbers to later writes. See also [the same for existing
resources](core-dry-run-undoes-concurrent-port-edit.md).

**Rejected.** Only repeating the dry run: a project that keeps creating rules would never get an answer.

**Cost.** Dry runs use up numbers, as creations do.

**Tests.** `test_dry_run_does_not_undo_a_concurrent_edit`, and `DryRunNumberTest`.
