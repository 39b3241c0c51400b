# A policy cache that was deleted before an append blocked every restart

**Found by** an independent tester (a model), in the unreleased code that refuses a handover without a current cache.

**Symptom.** The file was deleted between a restart and the next edit. The switch stayed unhealthy, and `node restart` was refused.

**Cause.** The append could not open the file. `PolicyCache::VerifyFile` did nothing while records were unwritten, so only that append
was repeated.

**Fix.** If the append fails again, `VerifyFile` compacts. That detects a missing or damaged file, which is then rebuilt. An intact file
is replaced, which also covers one that cannot be opened for writing.

**Cost.** After two failed appends, a full disk needs room for a second copy of the cache, as after any compaction.

**Tests.** `test_cache_is_rebuilt_after_a_failed_append` and `CacheWriterTest.RebuildsAFileThatIsLostWhileAnAppendFails`.
