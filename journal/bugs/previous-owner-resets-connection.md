# A shared address's previous owner reset its successor's connection

**Found by** an independent tester (a model).

**Symptom.** Two owners of an address had used one TCP tuple in turn. Once the second was disabled, unbound or deleted, the client's
segments reached the first, whose RST ended a connection that could have resumed. A VM must inherit no connection with an address.

**Cause.** `ChooseRemotePort` ranked a connection whose owner cannot receive below every other owner, which is right only for datagrams.
The previous connection's entry, at either end, then admitted the segment.

**First fix.** The latest TCP connection keeps its segments while its owner cannot receive, except those that may answer another owner's SYN.
A deleted port's entry is gone, so a previous owner's entry refused a segment whose acknowledgement was over 16 MiB from its own.
That left 0.8% of random pairs. Another tester (a model) found that neither check worked after a migration or wipe: both distrusted a restored
entry, whose previous-owner mark may come from a lagging holder.

**Second fix.** The mark decides, not the distance. A handshake with another owner *abandons* an entry: it sets the mark and erases the remote
sequence number, in replicas too. An abandoned entry passes none of its VM's segments but a RST without an ACK, which answers the previous owner,
and the answers to that owner's SYN. It tracks no numbers, because a challenge ACK used to give it those of the current connection.

A restored mark is wrong only if that owner has connected again and a holder has missed it:

- If another holder has the handshake, its record supplies a number. The entry is then not abandoned, and the 16 MiB rule applies.
- If none has, the entry is selected again by an exact match: the owner's switch reports one of the segment's two numbers. A retransmission
  by either VM leads to one.

A restored entry without the mark counts as the latest. While its owner cannot receive, a segment that does not fit it leaves it unused, so
that the owners are asked again.

**Not chosen.** Deleting the previous owner's entry: its other end would admit the segment alone. Telling that end: the message may be lost or
late. A bit for a disputed mark: the entry has none left.

**Cost.** One comparison for each packet, on a cache line that is already loaded. If every holder lagged and segments were lost in both
directions, the connection waits for a retransmission.

**Limits.** The peer's switch must know of the second handshake. If it loses that entry from every copy and the second owner is deleted, only the first
owner's entry remains: `docs/guarantees.md` has that limit. Holders of 0.2.0 store no mark, and its switches answer no query.

**Test.** `ReusedTupleTest`; `test_a_previous_owner_gets_no_segment_when_its_successor_cannot_receive`.
