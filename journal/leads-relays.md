# Suspicions about the relays

An independent tester (a model) listed these from reading the code.

| Suspicion | Verdict |
| --- | --- |
| A restarted leaf adopts an old relay set | Real, and [fixed](bugs/core-leaf-adopts-removed-relays.md). |
| A query is sent once, and lost at a change of relay | Real. The controller now repeats it to the hosts that have not answered. |
| Small deferred edits that add up to 64 KiB cross to a leaf once for each switch | Real: 12.7 MB for 1 MB of edits and 12 hosts. [Fixed](bugs/relays-large-edit-crosses-leaf-per-switch.md). |
| A held scope whose deltas have left the log is not preloaded | Intended: a pending tenant passes nothing, so that would cut its connections. The snapshot now crosses to a leaf once. |
| A stream of medium updates starves a starting switch's snapshot | Not reproduced: in the virtual cluster 2 MB arrived within 0.5 s, while 12 other switches got 140 kB every 8 ms. Updates that wait are merged, so they grow and lose their precedence. |
| A switch's queue of cache writes has no bound | Real, and [fixed](leads-restarts.md). |
| A failed probe clears a relay's fingerprints at a leaf, so a hedge is ignored | By reading, harmless: the upstream still delivers the edit, and the relay's next shared update brings the fingerprints of the later epochs. |
| `GET /v1/epochs/N` for an old epoch scans the log | By reading, bounded: 65,536 entries in memory, of which it reads only the changes of subscriptions. Not measured. |
