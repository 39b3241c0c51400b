# A live migration that outlasted its user's token never ended in Nova

**Found by** an independent tester (a model).

**How it showed.** Nova's call after the migration got 401, and the instance stayed `MIGRATING`.

**Cause.** `X-Service-Token` was ignored. Neutron accepts an expired user token beside a valid service token.

**Fix.** If that token is valid and has the role `service`, the user's token is validated with `allow_expired=1`, and cached apart, so that alone it still gets 401. The request has only the user's rights.

**Test.** `test_a_service_token_admits_an_expired_user_token`.
