# A small dry run stalled the controller

**Found by** an independent tester (a model).

**How it showed.** A dry run of ten rules that named shared groups of 100,000 prefixes stopped all edits for 200 to 480 ms and caused takeovers.

**Cause.** Each group was exported into the query on the sequencer's thread.

**Fix.** That thread only copies the scopes, which takes constant time. The export runs in the pool, is charged to the project, and is
skipped if no host would get it. That alone still delayed other edits by 130 to 310 ms, behind the query on the links to the relays.
So a large query now goes in fragments, which records pass.

**Cost.** Such a query is no longer compressed.

**Test.** `LargeDryRunTest.SharedGroupsAreExportedOffTheSequencersThread`, `QueryRoutingTest.AnEditCommitsWhileALargeQueryIsSent`.
