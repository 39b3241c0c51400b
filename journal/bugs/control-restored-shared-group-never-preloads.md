# A deleted and restored scope could never be preloaded

**Found by** an independent tester (a model).

**How it showed.** A shared group was deleted and rolled back. Each switch that needed it closed its link five times a second, on every relay, until the relays restarted.

**Cause.** A relay appends a scope's deltas to its cached snapshot, also a removal, and a rollback reuses the number. A preload accepted only incremental deltas after its snapshot.

**Fix.** A preload starts again at a removal or a snapshot, since a transfer can also be extended or resumed across one. A relay also evicts the cached snapshot then, which serves the switches of 0.4.0.

**Rejected.** To fall back to an ordinary update after a failed preload: no valid policy causes one now, and the fallback would hide the next such bug behind a fenced host.

**Cost.** One more export after a removal.

**Test.** `PreloadTest.ScopeThatWasDeletedAndCreatedAgainIsPreloaded`, `PreloadBuildTest.RemovalDiscardsTheEarlierDeltas`.
