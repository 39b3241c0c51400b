# A wiped switch with 44,000 ports drops packets

**How it showed.** One worker served 44,000 ports with 22,000 TCP connections among them. After a wipe, each connection sent one segment. In the last run 16,787
were dropped as `restore_timeout`, and all connections passed after 20.5 s. The switch used 14 s of CPU time and waited 5.4 s for its core, on a loaded machine.
Two earlier runs on that machine failed too.

**Cause.** The restore outlasts the 10 s for which packets wait. [A window for each holder](../many-ports.md) made it fast enough in its author's runs with one worker.

**Fix.** Most of the time went to [replaying packets that could not pass yet](../many-ports.md#the-cause). All connections now pass after 2.4 s, without a drop.

**Test.** `HoldQueueTest` and `QueuingHolderTest` count the replays and the repeated requests, in virtual time.
