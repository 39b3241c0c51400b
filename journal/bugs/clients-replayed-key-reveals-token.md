# A replayed key showed another token's secret

**Found by** an independent tester (a model).

**How it showed.** A restricted, expiring credential repeated the owner's `POST .../tokens` with the owner's `Idempotency-Key`, and got the
secret of a permanent token.

**Cause.** Keys belong to the project, and a replay ran none of the handler's checks.

**Fix.** An entry with a secret names the token that made the request, and any other token gets a 403. For an entry of an earlier
release, the history's `actor` names it. Other results hold nothing that a token of the project could not read anyway.

**Cost.** One more field in those entries.

**Rejected.** Keys for each token: a retry with a renewed token would run twice. Checking only `unrestricted`: an expiring token would
still get a permanent one.

**Test.** `IdempotencyTest.OnlyTheIssuingTokenGetsASecretAgain`, `IdempotencyTest.AnEntryWithoutAnIssuerIsCheckedAgainstTheHistory`.
