# The replay window of a restarted peer kept its memory

**Found by** an independent tester (a model), from the code.

**How it showed.** In a unit test, a session that had stopped sending kept its pages. They cover its last 30 to 40 s: 5 MB at a million packets a second, for each worker and each restart of the peer, up to 32,768 sessions.

**Cause.** Only a session's own datagrams removed its old pages.

**Fix.** Every 10 s, each window that has more than one page loses its old ones.

**Test.** `ReplayWindowsTest.EndedSessionKeepsOnlyItsLastPage`.
