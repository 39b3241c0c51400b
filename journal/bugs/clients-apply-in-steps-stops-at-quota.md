# `apply --in-steps` stopped at a quota after it had deleted an allow rule

**Found by.** An independent tester (a model).

**Symptom.** Replacing 4,900 deny rules by 5,500 exceeded the group's quota in the second step. The command exited with
1, and an allowed connection stayed blocked.

**Cause.** New deny rules precede the deletion of old ones, and no quota was checked beforehand.

**Fix.** `StepExecutor` computes each quota's peak over the steps, and refuses before the first. It dry-runs the
indivisible address changes, whose log record may be too large. A later failure exits with 3.

**Alternative.** Deleting old deny rules earlier would fit the quota, but could pass a connection that both policies
deny.

**Test.** `test_steps_that_would_exceed_a_quota_are_refused_before_the_first` and
`test_a_refusal_after_the_first_step_exits_with_3` in `tests/e2e/test_cli_policy_races.py`.
