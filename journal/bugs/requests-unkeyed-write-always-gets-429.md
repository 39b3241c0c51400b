# A large write without a key always got 429

**Found by** an independent tester (a model).

**How it showed.** With `edits_per_second` at 200, an idle project could not create 5,000 ports in one request.

**Cause.** The attempt with the generated key got 413 and exhausted the rate limit, which then refused the attempt without the
key.

**Fix.** The router marks the second attempt as admitted, with a header name that HTTP cannot carry.

**Cost.** Both attempts are charged. An active 0.2.0 controller ignores the mark.

**Rejected.** Not charging the first attempt: a queue of oversized writes would run without a rate limit.

**Test.** `tests/e2e/test_unkeyed_writes.py`.
