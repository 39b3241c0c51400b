# A cut-off switch did not serve a port that its policy cache lacked

**Found by** the fix of [an earlier bug](review-cut-off-restart-forwards-nothing.md), as its remainder.

**Symptom.** A switch was killed before its cache had a new port, and started while cut off. The port's connections stalled until it reached a relay.

**Cause.** The table changes with each update, but the cache is written later, or never if its disk is full or stalled.

**Fix.** `UpdateLog` keeps updates with the table, and writes each before a worker can use it. A start applies those that the cache lacks.
A record names the position and the scopes to which it applies, so a gap, or a cache of another history, ends the replay.

A large update is encoded in the background, and copied in slices of 256 KiB between packet batches. Only the record's last 68 bytes are written
while the workers wait. The log grows while the cache lacks its records, and shrinks to 512 KiB once the cache has had them for 10 to 20 s.

**Cost.** Each update is encoded and copied once more on the edit path, with one SHA-256 of the scope list. Later edits wait for that copy, also
when it installs a preloaded tenant. The log takes up to 64 MiB of shared memory, in a new kind of page of the unreleased table format 3.

**Limits.** The log [yields to the table](update-log-evicts-table-from-shm.md), because a table without room moves to private memory. A full log keeps
only its newest records. One of over 256 KiB [replaces only cached ones](cached-records-fill-update-log.md).

**Failed attempt.** The first version wrote each record while the workers waited, so it always had those limits, and a large tenant still stalled.

**Not chosen.** Writing the cache before a large update applies: a stalled disk would stop every edit.
Forwarding on entries alone: it needs a second delivery path, without the checks of network and addresses on which P4 rests.

**Test.** `test_a_cut_off_switch_serves_a_port_that_its_cache_lacks`, `test_a_cut_off_switch_serves_a_large_tenant_that_its_cache_lacks` and `UpdateLogTest`.
