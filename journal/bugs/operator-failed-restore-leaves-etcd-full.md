# A restore that failed for lack of space left etcd full

**Found by** an independent tester (a model).

**Symptom.** Its chunks stayed, and every edit got 507 until the quota was raised.

**Cause.** Nothing named those chunks, so nothing deleted them.

**Fix.** The [restore's lock](operator-restore-livelocks-under-edits.md) names them. Whoever deletes the lock without replacing `head`, the failing restore or an etcd member after a kill, deletes them and
compacts. A successful restore deletes every other chunk.

**Cost.** Edits still get 507 for the few seconds until the members have defragmented.

**Test.** `test_restore_that_fills_etcd_deletes_its_chunks`. etcd measures its size only every 100 ms, so a quick restore can pass its quota unnoticed; the test has one chunk that alone exceeds it.
