# `export` printed a policy that never existed

**Found by.** An independent tester (a model).

**Symptom.** Beside a client that alternated two files, a tenth of the exports had half of each.

**Cause.** Groups, addresses and pages of rules came from separate requests.

**Fix.** A group's `epoch` advances with its contents. `ProjectPolicy::FetchSnapshot` lists the groups, fetches the
contents of those that changed, and repeats until two lists agree. A 404 for a deleted group or page marker causes
another pass. `apply` plans from the same snapshot.

**Alternative.** Comparing the project's newest history epoch would restart the whole read at any edit, also of a port.

**Cost.** Three more list requests. If groups change during every pass until `--timeout`, the command exits with 1.

**Test.** `test_export_prints_only_committed_policies` in `tests/e2e/test_cli_policy_races.py`.
