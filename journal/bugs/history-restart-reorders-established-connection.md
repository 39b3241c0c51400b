# Packets overtook those that waited at the receiver

**Found by** an independent tester (a model).

**How it showed.** After a kill and a start, up to 130 segments of one connection arrived after later ones. New
same-host UDP flows, wipes and migrations showed it too.

**Cause.** The hold queue kept only outbound flows in order. Once a wait had ended, new inbound packets took the fast
path before the replay.

**Fix.** The queue tracks inbound flows too. A packet that could be delivered or redirected first checks for an earlier
one, joins the queue and starts a replay. It is judged before that check, so its stamp can release the earlier ones.
Replays are spaced by the packets that stayed, not by new arrivals, so a busy flow's queue drains.

A packet that still cannot pass in that replay, such as a segment of another connection, is overtaken. SYNs are ordered
apart, for the same reason. Packets that a previous host passes on take another path, and the header has no sequence
number, so a migration could still reorder those ([fixed since](redirected-packet-overtaken.md)).

**Cost.** While a shard holds any packet, its inbound fast path hashes each packet's tuple once more.

**Not chosen.** Waiting for any earlier packet: one stray segment would stall a live connection for up to 2 s.

**Test.** `OrderingTest` and `HeadOfLineTest`.
