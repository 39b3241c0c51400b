# One wipe cut a new connection with a virtual address's second owner

**Found by** an independent tester (a model).

**How it showed.** The second owner of an address opened a TCP and a UDP connection, and the server's switch was wiped
within 100 ms. The opener's packets arrived afterwards, but no reply did. The UDP replies went to the first owner.

**Cause.** The lost entry was the only record of the remote port, so replies went to the address's preferred owner.

**Fix.** A packet that only its sender's entry admits leaves a routing hint, if its address has other owners. The hint
has no orientation, so no entry is copied from the other end. It applies to a TCP segment only if that acknowledges
numbers near the hinted owner's.

A TCP server may have to send first. A segment with neither an entry nor a hint therefore also goes to up to 16 other
owners, and only one with an entry delivers it. Beyond those, the connection resumes at its owner's next segment. A
datagram that comes first is the same as a new flow's, and goes to the preferred owner until the other sends again.

**Cost.** Up to 0.5 MB of hints for a port that has lost such entries. Each owner without an entry counted such a segment
as `no_connection`, until [a later fix](history-drops-counted-once-per-owner.md).

**Not chosen.** Asking every owner before a datagram opens a flow. Each new flow to a shared address would wait for a
round trip, and for any owner that is down. A switch now [asks the owners](shared-address-wrong-owner-after-entry-loss.md),
but only while it may lack entries.

**Test.** `LostOwnerTest`.
