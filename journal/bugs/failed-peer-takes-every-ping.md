# With all holders dead, an open from a failed host delayed the opens from working ones

**Found by** the simulator: `collisions` 728, after an unrelated change of timing.

**How it showed.** A datagram waited for 0.75 s, until a holder returned, although its sender's switch would have answered a ping.

**Cause.** A switch whose holders are all silent pings the other end of a waiting open, to learn whether its own link works. It sent one such ping in 250 ms, and an older open, whose other end had failed too, took every turn.

**Fix.** Once all holders have missed five attempts after a sudden silence, each other end gets a ping in each interval.

**Tried first.** The same as soon as they are late. On congested links those pings left 1.38 times the normal overhead, and `LongQueueTest` allows 1.3.

**Test.** `LateReplicationTest.OpenWhosePeerHasFailedDelaysNoOtherWhileAllHoldersAreDead`.
