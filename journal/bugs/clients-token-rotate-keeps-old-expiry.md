# `token rotate` could lock a project out

**Found by** an independent tester (a model).

**Symptom.** With a token that had 5 s left, `token rotate --expires-in 86400` exited with 0 and revoked the permanent tokens. The new one lasted 5 s.

**Cause.** The API shortens a token to its issuer's expiry, rightly. The command did not look at the result.

**Fix.** Before its first write, the command fails if another token outlasts the caller's, unless the caller's has 90% of `--expires-in` left. Both `create` and `rotate`
print the expiry. The finder's script expected exit code 0; another tester (a model) agreed that no promise demands it.

**First attempt.** It compared the new token's expiry with `--expires-in`. That tester found two faults. A project at its limit of 32 tokens had lost the others before the
new one existed, and was still locked out. And any shortfall was refused, so neither an interrupted rotation nor a periodic one could be repeated with its new token.

**Cost.** Two more requests. The margin uses the client's clock.

**Tests.** `test_an_expiring_token_cannot_rotate_away_a_permanent_one`, `test_a_projects_only_token_is_rotated_within_its_lifetime` and
`test_the_new_token_of_an_interrupted_rotation_repeats_it`.
