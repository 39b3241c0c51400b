# A preload over a slow link fenced its host for every tenant

**Found by** the test of [another bug](relays-preload-stalls-during-partition.md).

**Symptom.** While a switch loaded a tenant at 1 Mbit/s, its leases lapsed again and again, for about 800 ms each time.

**Cause.** The relay kept four fragments of 64 KiB unacknowledged on any link. Grants and edits waited 2 s behind them.

**Fix.** The window of preloads, queries and answers starts at one fragment. Each acknowledgement sets it to what the link carries in 400 ms,
from one to four.

**Cost.** One more round trip at the start of each such transfer. A link whose round trip exceeds 200 ms keeps a window of one fragment.

**Limits.** One fragment outlasted a lease below about 400 kbit/s, until [a later fix](relays-preload-fragment-outlasts-lease.md).
A large edit of a tenant that the switch holds is
[no preload](relays-shared-group-rule-stalls-neighbours.md).

**Test.** `PreloadAtOneMegabitLetsNoLeaseLapse`.
