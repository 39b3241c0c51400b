# A preload's fragments outlasted the lease of a slow link

**Found by** the fixes of three earlier bugs, as their remainders
([1](relays-preload-delays-grants-on-slow-link.md), [2](relays-preload-restarts-on-slow-link.md), [3](relays-burst-opens-preload-window.md)).

**Symptom.** A preload fenced its host for every tenant if the control link was below 400 kbit/s, or slowed to 1 Mbit/s midway.
Below 280 kbit/s it never finished.

**Cause.** Grants wait behind the bytes in flight. Those were at least one fragment of 64 KiB, and up to 256 KiB. A last piece of up to
64 KiB ignored the window.

**Fix.** The window counts bytes. It starts at 16 KiB, and each acknowledgement sets it to what the link carries in 400 ms, from 8 to 128 KiB.
A fragment is about a quarter of it, and at least 8 KiB. Every piece above that size is fragmented. Receivers already accept any fragment size.

**Cost.** A preload, a relay's snapshot, or a large query or answer moves at most 128 KiB in a round trip instead of 256, and takes about
nine round trips to reach that. It has at least twice as many acknowledgements. A link whose round trip exceeds 400 ms keeps the smallest window.

**Limits.** Bytes in flight cannot be recalled, so every window has a rate at which it outlasts a lease. By calculation, that is now about
100 kbit/s at the start of a transfer, and 800 kbit/s for a link that slows at once with a full window.

**Test.** `test_a_preload_on_a_slow_link_lets_no_lease_lapse`, `test_a_preload_finishes_at_200_kilobits`, `PreloadAt200KilobitsLetsNoLeaseLapse` and
`LinkThatSlowsWithAFullWindowLetsNoLeaseLapse`.
