# `flows --follow` and `drops --follow` exit when their Keystone token expires (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `clients-follow-ends-at-token-expiry` in tests/open_bugs.

**Class** B (the documented log shipper stops after Keystone's token lifetime, by default an hour). **Needs** plain use with `OS_AUTH_URL` or `OS_CLOUD`.

**Promise** KS9; `flows --follow` prints "new records, until interrupted", and docs/flow-logs.md names it as the way to ship records.

**Trigger** Run either command with a password login, for longer than the token lasts (8 s in the script). **Expected** It logs in again, as it has the password.
**Got** Exit code 1, "The token ... is missing, unknown or expired". The cursors are lost with the process. With an hour (`--control`) both keep running.

**Cause** src/cli/client/credentials.cc:85: `LogInToKeystone` keeps only the token and discards the `Session`, which would renew it. By reading, a long `import neutron` or `apply --in-steps` fails likewise.

**Fix** Keep the `Session` in `ApiClient`, and take `GetLogin()->token` for each request. Keep the old token if a renewal fails, and after a 401 discard the login and retry once.
