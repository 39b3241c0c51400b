# A stall during a rebuild truncated the policy cache

**Found by** an independent tester (a model), in the unreleased code that bounds the queue of cache writes.

**Symptom.** The storage thread stalled for 33 s during a rebuild. The new file had a valid checksum and the current position, but
lacked the first 39,000 addresses of a denied group. After `node restart`, the switch admitted them.

**Cause.** A rebuild starts again if updates were skipped. `CacheWriter::StartRebuild` reset the list of scopes but not the export
cursor, so the first scope was exported from its middle.

**Fix.** It resets the cursor too.

**Cost.** None.

**Test.** `CacheWriterTest.RebuildThatStallsWithinAScopeExportsAllOfItAgain`.
