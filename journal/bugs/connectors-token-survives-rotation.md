# A token that was created during `token rotate` survived it

**Found by** an independent tester (a model).

**Symptom.** A client that kept renewing a leaked token still had access after a rotation that exited with 0. A project with 32 tokens could not rotate at all.

**Cause.** The command listed the tokens once, and revoked each in an epoch of its own.

**Fix.** One write, `tokens/revoke-others`, revokes all but the new token. At the limit of tokens the command also sends it first. My first fix, to list and revoke
until only the new token remained, was honest about its result, but a fast client could outrun it. Creating the token in the same write was rejected: if the response were lost, the project would have none.

**Cost.** One more API call. Against a controller of 0.2.0 the command exits with 3.

**Test.** `tests/e2e/test_token_rotation.py`.
