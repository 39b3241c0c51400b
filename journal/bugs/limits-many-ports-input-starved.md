# A switch with thousands of ports stopped reading its sockets when it was short of CPU

**Found by** an independent tester (a model).

**How it showed.** On two cores, `restore-many-ports` lost 16 to 42% of its allowed packets, and redundancy did not return within 30 s. Answers waited in the peer socket for up to 20 s, so holders looked silent, which caused more retries, plans and replacements.

**Cause.** Input was bounded by elapsed time, and nothing else was bounded at all.
- A queue's batches shrank to one message, because a batch's time included preemptions and a slice of replays and stream rounds, which a smaller batch does not shorten. Each datagram then paid for a whole slice.
- A pass got 0.5 ms of each turn of the event loop, whatever the timers took.

**Fix.** `WorkMeter` measures the thread's CPU time. Batches are sized by that of their own packets, so a tenant with costly packets still gets batches of one. While a thread has unread input, each slice of replays, rounds or planning is followed by as much CPU time for input.
Passes stay short, so edits wait no longer than before. The CPU clock is a system call, and is read only during a backlog, within a second of some work that took over 0.5 ms. Without the first condition it was estimated to cost a lightly loaded switch on a shared machine 7% of its CPU time.

**Rejected.** The tester's patch: batches of at least 8 messages, passes of up to 50 ms, and pauses of up to 2 s between plans. It lost 1 to 16,232 packets, and lets a costly tenant, an edit and a holder's replacement wait longer.

**Tests.** `PacketIoTest.PreemptionsDoNotShrinkBatches` and `BackgroundWorkNeitherShrinksBatchesNorRunsAfterEach`. `CostlyDatagramsAreReadOneAtATime` and `BacklogDoesNotStarveBackgroundWork` guard the other side.
[many-ports.md](../many-ports.md#short-of-cpu) has the runs.
