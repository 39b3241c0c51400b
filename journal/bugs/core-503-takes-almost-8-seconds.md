# A 503 takes 7.7 s if etcd's majority fails while a write waits for the relays (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-503-takes-almost-8-seconds` in tests/open_bugs.

**Class** B (only a delay). **Needs** two lost majorities.

**Promise** CP19: "With no commit in about 5 s a request gets 503".

**Trigger** Kill two relays, send a write to each controller, and kill two etcd members 3.5 s later.

**Expected** 503 after about 5 s; `--control` (relays only) takes 4.7 s. **Got** 7.6 to 7.8 s.

**Cause** (from the code, not traced) src/control/controller/request_router.cc:127 uses the request's deadline only to stop further attempts. An attempt that begins just before it gets a new `kCommitTimeout` (src/control/sequencer/commit_waiters.cc:13).

**Fix to try** Count the commit timeout from the request's arrival, or let the router answer "may take effect" at 5 s.
