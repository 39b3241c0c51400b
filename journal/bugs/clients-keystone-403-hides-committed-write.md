# The retry of a committed write gets 403 after the user has lost the role `member` (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `clients-keystone-403-hides-committed-write` in tests/open_bugs.

**Class** B (rare: the role must go between two attempts; the answer then claims that nothing changed). A sentence in docs/api.md may be the whole fix.

**Promise** API3, docs/api.md: "A 4xx means that nothing changed"; only 401 and 429 leave an earlier attempt's outcome unknown. KS8: a retry may use a new token.

**Trigger** A member creates a network with an `Idempotency-Key`, becomes a reader, and repeats the request with a new token.

**Expected** The replay (`--control`), or a status that is documented as not final. **Got** 403, although the network exists.

**Cause** src/control/controller/openstack_services.cc:46: `AuthorizeCall` refuses before the key is looked up, and `IsFinalRefusal` (src/control/api/request/api_error.h:33) counts 403 as final. By reading, the CLI then exits with 1 instead of 3. This refusal is not stored under its key either.

**Fix** Document that a 403 for a Keystone role refuses only its own attempt, and treat it so in the CLI after an attempt with an unknown outcome.
