# Duplicates hide tunnel loss (open)

**Found by** a model, as one of the [suspected faults of inspection](leads-inspection.md).

**Symptom.** If the underlay loses ten packets and duplicates ten others, `tunnel_loss` stays 0. No verdict depends on that count.

**Cause.** Loss is the sent count less the received count. A VM may send one packet twice, and within one unit of the send time (67 ms) the two datagrams are
identical. So a receiver cannot tell a duplicate from a packet that the sender counted, and no exact fix is possible with the present header.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| A sequence number and a replay window | Exact, but the header's 72 bytes are full. It takes a new tunnel format with a lower MTU, and a counter for each peer that all workers share. |
| The receiver skips tags that it has seen | A VM's repeated packets, such as duplicate ACKs, would count as lost on a healthy path. |
| Both ends skip them | The ends' windows differ under reordering and after a restart, which again gives false losses. It also costs a set lookup for each packet at both ends. |
| Counts for each unit of the send time | Under steady traffic, duplicates still offset the losses of their own unit. |

**Test.** `test_duplicates_hide_no_tunnel_loss` is expected to fail.
