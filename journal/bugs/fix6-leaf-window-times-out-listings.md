# A listing behind a distant leaf times out, although the link is fast (regression of fdb42755) (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `fix6-leaf-window-times-out-listings` in tests/open_bugs.

**Class** B.

**Trigger.** 24 hosts behind one leaf, a round trip of 400 ms, no rate limit and no loss. A tenant with 10,000 connections on each host calls `GET /v1/connections?limit=10000`.

**Promise.** It worked in 0.4.0; query_timings.h: "Only a switch that is paused or overloaded uses this up". The record states the cost as "a few more round trips on a link's first use".

**Expected.** A complete answer: 0.8 to 1.7 s in 0.4.0 (`--release-0.4.0`), 1.3 to 1.6 s without the leaf (`--control`).

**Got.** 6 to 20 s, usually with 1 to 7 healthy hosts in `unanswered_hosts` (3 of 3 runs). In one run a client that retried after 10 s never got an answer.
Another tenant's `limit=1` listing takes up to 3.6 s instead of 0.4 s. Smaller cases are only slower: 16 hosts at 300 ms take 3 s instead of 0.7 s, 8 at 200 ms 2.5 s instead of 1.2 s.

**Cause** (from the code). All answers of a leaf's switches share one `LinkWindow` (src/control/relay/answer_queue.cc:23-37), which is capped at 256 KiB whatever the measured rate
(`kMaxLongLinkBytes`, src/protocol/replication/link_window.cc:21) and decays after 1 s without use. That is 640 kB/s for the rack at 400 ms. The queue is FIFO, so small answers wait behind all fragments,
and answers whose query has timed out are still sent.

**Fix to try.** Let the leaf's answer window grow beyond that cap while the measured queueing delay stays under `kMaxQueueDelay`; serve channels in turn, with whole small answers first.
