# Revoking the caller's own token exited with 1

**Found by** an independent tester (a model).

**How it showed.** The response to `token revoke` was lost. The retry got 401, and the command reported a refusal although the token was gone.

**Cause.** The CLI took every 4xx as final, but a 401 precedes the lookup of the key.

**Fix.** After an attempt of unknown outcome, a 401 exits with 3. The router and the CLI share `IsFinalRefusal`.

**Cost.** None.

**Rejected.** Replaying the result to a revoked token: it must get nothing.

**Test.** `test_exit_code_1_means_that_no_attempt_had_an_effect`.
