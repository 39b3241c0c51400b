# `restore` never finished while tenants edited

**Found by** an independent tester (a model).

**Symptom.** With 300 edits a second and etcd 10 ms away, `restore` ran for ever. Two new ports a second made a large restore fail.

**Cause.** Its compare-and-swap of `head` raced with a controller that always has writes outstanding.

**Fix.** Every write also compares the key `restore-lock`, which a restore creates first and deletes in the transaction that replaces `head`. It renews the key twice a second, and each etcd member's
maintenance process deletes one that has not changed for 5 s.

| Alternative | Objection |
| --- | --- |
| a flag in `head` | Setting it needs the same compare-and-swap. |
| overwrite `head` without a comparison | A restore that is killed then has destroyed the store. |
| an etcd lease | It cannot also delete a killed restore's chunks, unless they are all written again at the commit. |

**Cost.** One more comparison in each etcd write. API calls wait while the restore builds and writes its checkpoint (the whole command took 0.5 s in the tester's case), and for about 6 s after it is killed.
Controllers of 0.2.0 ignore the key; if one commits an edit meanwhile, the restore fails and says so.

**Test.** `tests/e2e/test_restore_fence.py`.
