# One inverted bit on one etcd member lost every later edit

**Found by.** An independent tester (a model).

**How it showed.** After a bit of `head` was inverted on one member, 20 edits were acknowledged and `status` was OK. When that member was elected
after a restart, they were gone. A bit in a log entry on the leader made `backup` fail.

**Cause.** Each member evaluates the comparison with `head` on its own copy. The damaged one skipped every later write although it voted for it, and
readers believed whichever member they asked.

**Fix.** `head` and the compressed values have checksums. An answer with a damaged head counts as a failed attempt, and after a damaged value readers
prefer another member for two minutes. Each second, a member compares the revision of its latest stamp with the others'. If a majority agree on
another one, it discards its stamp and ends, and rejoins at its next start. That catches any damage that makes a member skip a write.

**Cost.** One SHA-256 of about 200 bytes for each write and answer, one XXH64 for each compressed value, and two small reads a second on each member.
A damaged log entry or chunk stays on its member until a checkpoint replaces it.

**Rejected.** A new field for the checksum: a controller of 0.2.0 would keep it with its outdated value. It is a first occurrence of `write_id`
instead, which that controller drops. etcd's own periodic check was not tried: it hashes the whole database, and its alarm stops the writes of all
three members.

**Test.** `test_etcd_damage.py`, `head_encoding_test.cc`, `InvertedBitNeverGivesAnotherValue`.
