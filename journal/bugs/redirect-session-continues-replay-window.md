# After a restart, a previous host's redirected packets could all be dropped as replays

**Found by** a reviewer (a model), from the code.

**How it showed.** In a unit test, 1,000 starts of one switch each redirected a packet, and the receiver refused one as `replayed`. One start in 65,536 shares a session with a given earlier start, and half of those begin below its numbers.
Every packet that this worker then redirected for that sender and receiver was lost.

**Cause.** A session for redirects has 16 random bits, and its window refused all numbers below those of 30 s ago.

**Fix.** The receiver keeps a window for each 65,536 numbers of such a session. Two starts must now also begin in the same one of 32,768 ranges, and then lose at most that range. No format changes.

**Test.** `TunnelTest.RestartedSenderLosesNoRedirectedPacket`.
