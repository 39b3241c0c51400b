# `token rotate --project OWN_NAME` revoked the caller's token and left the others valid

**Found by** an independent tester (a model).

**Symptom.** The command created a token, revoked its own, got 401 and exited with 1, "no effect".

**Cause.** It took `--project` to mean that the caller is the operator, and so did not change to the new token. It also listed the tokens only once,
so it missed those that a leaked token created meanwhile, and it stopped at one that somebody else had just revoked.

**Fix.** It asks the API whose token it has. It lists and revokes until a listing shows only the new token, and ignores a 404. Any failure
after the new token exists exits with 3. One atomic call was rejected: if its response were lost, the project would have no token.

**Cost.** Two more reads.

**Test.** `tests/e2e/test_token_rotation.py`.
