# The retry of a committed write got 403 after its user had lost the role `member`

**Found by** an independent tester (a model).

**How it showed.** A member created a network with an `Idempotency-Key`, became a reader, and repeated the request. It got 403, which claims that nothing changed.

**Cause.** The roles were checked before the key was looked up.

**Fix.** A reader's keyed write goes to the active controller as a lookup of the key, which replays a stored result and executes nothing. Otherwise it gets the 403.
The caller travels in a header of its own, so a controller of 0.4.0 answers 401 instead of executing the write. After an attempt with an unknown outcome, the CLI exits with 3 for a 403.

**Rejected.** Storing the 403 under the key, which would make it final: a reader could then use up the project's keys. Answering 401: the documents promise a 403.

**Limit.** A user who may no longer read the project, or whose first attempt had the operator's rights, gets no replay. So docs/api.md now lists 403 among the refusals of one attempt.

**Test.** `test_a_retry_is_replayed_after_its_user_has_become_a_reader`.
