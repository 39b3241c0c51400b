# Preloads filled a slow link and kept restarting

**Found by** an independent tester (a model).

**How it showed.** With 40 hosts behind 100 Mbit/s, one tenant's first ports delayed each edit of a neighbour by 0.8 to 1.5 s, and the
switches changed relay 315 times in 16 s.

**Cause.** A fragment left the shared window after 15 ms, so only the window of each switch applied: 10 MB queued ahead of the grants. Late
grants caused failovers, and each restarted a preload.

**Fix.** All messages but updates also share a window of 512 KiB, in which a fragment counts for 200 ms. Switches take turns in it. Behind a
leaf, a preload also [crosses once](relays-large-edit-crosses-leaf-per-switch.md). The edits now take 0.01 s, and no switch moves.

**Cost.** A relay sends at most 512 KiB of preloads, large queries and answers in each round trip. A receiver that stalls in the middle of
one takes half of that window for 200 ms.

**Rejected.** The same timeout for updates: a rack that fails during a large edit would hold up the other hosts for seconds.

**Test.** `PreloadsOfManySwitchesKeepTheLinksQueueShort`, which has no leaf.
