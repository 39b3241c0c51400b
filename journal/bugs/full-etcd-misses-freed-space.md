# A full etcd kept its alarm after its space was freed

**Found by** `test_restore_that_fills_etcd_deletes_its_chunks`, which failed in 3 of 48 runs on busy cores.

**Symptom.** Edits got 507 for 30 s after the large keys had been deleted and compacted. Without running controllers it lasted longer.

**Cause.** A member defragments once its size in use is below the quota. etcd updates that figure only at a commit, and counts pages that a
read transaction still held only at a later one. During an alarm nothing is committed until Raft's next snapshot.

**Wrong guesses.** A physical compaction forces no commit if nothing is pending. The first test filled etcd up to its quota, where large values
leave so many pages free that the member defragmented anyway.

**Fix.** A member that has an alarm and seems too full to defragment raises and clears another alarm each second, which commits.

**Cost.** Three Raft entries a second for each such member, during an alarm.

**Test.** `test_space_that_is_freed_during_a_read_ends_the_alarm`.
