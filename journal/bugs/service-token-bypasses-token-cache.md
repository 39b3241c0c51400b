# A cached token got 503 with or without a service token while Keystone was down

**Found by** an independent tester (a model), by reading.

**Symptom.** A token that was cached without an `X-Service-Token` got 503 with one, and the reverse. So did any cached token beside a service token that was not cached.

**Cause.** A validation that allows expiry had its own cache entry, and the service's token was always validated first.

**Fix.** Both validations share the entry of a valid token, which ends at the token's expiry. If the user's token has one, the service's cannot matter and is not validated. Refusals are still cached apart.

**Tests.** `test_a_cached_token_passes_with_or_without_a_service_token_during_an_outage` and `LookupThatAllowsExpiryCachesOnlyAnUnexpiredTokenForBothForms`.
