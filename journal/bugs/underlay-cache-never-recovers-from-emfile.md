# After one failed read, the policy cache was never written again

**Found by.** An independent tester (a model).

**Symptom.** After a second without descriptors, or with the file renamed, a switch stayed unhealthy, and its next
restart lost packets. A second tester found it as relays-one-cache-read-error-is-permanent.

**Cause.** Compaction replays the file. If it could not, the cache was marked as lost until the next start. A failed
write was repeated only by the next update.

**Fix.** `CacheWriter` tries again once a second, and rebuilds a lost file from the policy in memory, in slices of 32
KiB between which edits go on. It also verifies the file when a successor connects. Asking a relay for snapshots was
rejected: that fails while cut off, and revalidates every connection.

Cost: one more read of the file in a handover. An emptied `state_dir` used to prevent a handover through its missing
cache; now its missing token does.

**Test.** `CacheWriterTest`, and `tests/e2e/test_restart_faults.py`: `test_cache_is_rebuilt_after_a_failed_read`.
