# A cut-off switch did not serve a port that its policy cache lacked

**Found by** the fix of [an earlier bug](bug-review-cut-off-restart-forwards-nothing.md), as its remainder.

**Symptom.** A switch was killed before its cache had a new port, and started while cut off. The port's connections stalled until it reached a relay.

**Cause.** The table changes with each update, but the cache is written later, or never if its disk is full or stalled.

**Fix.** `UpdateLog` keeps the newest 512 KiB of updates with the table, and writes each before a worker can use it. A start applies
those that the cache lacks. A record names the position and the scopes to which it applies, so a gap, or a cache of another history, ends the replay.

**Cost.** Each update is encoded and copied once more on the edit path, with one SHA-256 of the scope list. Up to 512 KiB of shared memory
for each switch, in a new kind of page of the unreleased table format 3.

**Open.** An update of over 256 KiB is not logged, so a tenant of that size needs its cache write, as does a switch whose cache lags by more than the log.
`test_a_cut_off_switch_serves_a_large_tenant_that_its_cache_lacks` shows it.

**Not chosen.** Logging every size: the workers would wait while tens of megabytes are copied, and the table would lose that room.
Forwarding on entries alone: it needs a second delivery path, without the checks of network and addresses on which P4 rests.

**Test.** `test_a_cut_off_switch_serves_a_port_that_its_cache_lacks` and `UpdateLogTest`.
