# `flows --follow` and `drops --follow` exited when their Keystone token expired

**Found by** an independent tester (a model).

**Symptom.** With a password login, both exited with 1 after the token's lifetime, by default an hour.

**Cause.** `LogInToKeystone` kept the token, and discarded the `Session` that renews it.

**Fix.** `ApiClient` keeps the session, and takes its token for each attempt. After a 401 it logs in again once. If Keystone is down, it goes on with the old token.

**Test.** `test_follow_outlasts_its_keystone_token`.
