# `export` printed a policy that never existed

**Found by.** An independent tester (a model).

**Symptom.** Beside a client that alternated two files, a tenth of the exports had half of each.

**Cause.** Groups, addresses and pages of rules came from separate requests.

**Fix.** `export` notes the project's newest epoch, reads everything once, and replays the history since that epoch onto the result.
`apply` lists the groups, fetches those whose `epoch` changed, and repeats until two lists agree; it could not commit beside such changes anyway.

**First attempt.** `export` also repeated until two lists agreed. An independent tester (a model) showed that it never ended beside 30 edits a
second of a large group (`test_export_ends_while_a_large_group_keeps_changing`).

**Cost.** Two or three more requests. `export` waits while a new controller loads the history.

**Test.** `test_export_prints_only_committed_policies` in `tests/e2e/test_cli_policy_races.py`.
