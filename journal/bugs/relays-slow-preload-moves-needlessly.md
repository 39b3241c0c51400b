# A preload on a slow link moved between healthy relays

**Found by** CI, where `test_a_preload_finishes_at_200_kilobits` failed once.

**Symptom.** At 200 kbit/s a tenant of 140 kB took up to 17.6 s instead of 6. The switch left a healthy relay in 14 of 24 runs, and each move repeated up to 64 KiB. 0.4.0 moved in 4 of 18.

**Cause.** A fragment takes about 370 ms there, so the switch often had no message for its failover timeout of 400 ms. It then opened links to the other relays, whose handshakes delayed its own link further,
and moved to the first one whose grants passed the transfer in TCP's send queue. A piece's last fragment of under 4 KiB also counted as a small message, and its three copies in datagrams filled the link for 450 ms.

**Fix.** While a preload arrives on a link with slow renewals, the timeout is doubled, and a lease from any relay defers the move if the switch already has its epoch. A relay that is silent, or has no fresh lease, is still left.
A message of more than one datagram counts as large for 1 s after a large one.

| Change | Runs | With a move | Longest, s |
| --- | --- | --- | --- |
| none | 24 | 14 | 17.6 |
| the doubled timeout, and no copies of a last fragment | 36 | 6 | 12.1 |
| also 800 ms for the first window (not kept) | 30 | 6 | 12.3 |
| also a deferral at each late grant of the same relay | 30 | 14 | 11.9 |
| **also at the grants of the other relays** | 30 | 0 | 8.1 |

Six clusters shared four cores of a busy machine. Longer timeouts alone failed because two fragments are in flight: the lease then falls to the 400 ms that are reserved for a failover.

**Cost.** During such a transfer, a silent relay that the standby does not report is left after 800 ms instead of 400.

**What remains.** `LinkWindow` takes any delay beyond that of 1 Mbit/s for the link's own, so on a slower link it keeps its initial 16 KiB. A lease lapsed briefly in one of the last 30 runs.

**Test.** `SlowPreloadStaysOnItsRelay`, `LastFragmentOfATransferIsNotRepeatedOnALosslessLink`, and the unchanged end-to-end test.
