# `token rotate` could lock a project out

**Found by** an independent tester (a model).

**Symptom.** With a token that had 5 s left, `token rotate --expires-in 86400` exited with 0 and revoked the permanent tokens. The new one lasted 5 s.

**Cause.** The API shortens a token to its issuer's expiry, rightly. The command did not look at the result.

**Fix.** It deletes the new token and fails if that expires before `--expires-in` or, without that option, before another token. Both `create` and `rotate` print the expiry.

**Cost.** A periodic rotation with `--expires-in` needs another issuer, as it always did to gain time. A project at its limit of 32 tokens has lost the others before a new
one can be issued, so that rotation completes, and prints the expiry.

**Tests.** `test_an_expiring_token_cannot_rotate_away_a_permanent_one` and `test_a_projects_only_token_is_rotated_only_within_its_lifetime`.
