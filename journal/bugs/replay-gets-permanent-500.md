# A retry got a 500 for as long as its key lasted

**Found by** a reviewer of the documents (a model).

**How it showed.** After `rotate operator-token`, the retry of a token's creation got 500, which tells a client to retry again.

**Cause.** The secret is derived from the operator's token and is never stored. A replay whose groups had outgrown 32 MiB failed likewise.

**Fix.** A replay always has the first status and epoch. A secret that cannot be derived is `null`, and oversized lists are omitted. The
client learns the token's ID, and can replace it.

**Cost.** None.

**Rejected.** A 4xx would say that nothing changed, although the token exists.

**Test.** `IdempotencyTest.AReplayAfterTheOperatorsTokenWasRotatedHasNoSecret`, `test_operator_token_is_rotated`.
