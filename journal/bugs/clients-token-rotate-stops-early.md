# `token rotate --project OWN_NAME` revoked the caller's token and left the others valid

**Found by** an independent tester (a model).

**Symptom.** The command created a token, revoked its own, got 401 and exited with 1, "no effect".

**Cause.** It took `--project` to mean that the caller is the operator, and so did not change to the new token.

**Fix.** It asks the API whose token it has. Any failure after the new token exists exits with 3.

**Cost.** One more read.

**Test.** `tests/e2e/test_token_rotation.py`.
