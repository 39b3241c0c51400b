# Duplicates hide tunnel loss

**Found by** a model, as one of the [suspected faults of inspection](../leads-inspection.md).

**Symptom.** If the underlay loses ten packets and duplicates ten others, `tunnel_loss` stays 0. No verdict depends on that count.

**Cause.** Loss is the sent count less the received count. A VM may send one packet twice, and within one unit of the send time (67 ms) the two datagrams are
identical. So a receiver cannot tell a duplicate from a packet that the sender counted.

**First fix, in 0.3.0.** No release reads `entry_id` in a TCP segment with an entry, or in a confirmed initiator's datagram. Each worker puts a serial number there, which makes the tag unique.
The receiving worker keeps 2,048 tags, indexed by that number, and does not count one that it has. The duplicate is still delivered.

Other packets need their `entry_id`. They carry the serial number in a 4-byte trailer, which every release takes for padding. The tag cannot cover it,
so the underlay can alter it, which changes only this count.

**Cost.** 16 KiB for each worker, and one store at each end for each packet. In two alternating runs on a loaded machine, the best rates of `ForwardEstablished`
changed by -3% to +4%, and by -6% to -17%. The trailer's cost was not measured.

**What that left.** An inner packet of over 1,396 bytes leaves no room for a trailer in an underlay MTU of 1,500. A duplicate also counts if it reaches another worker, or after its tag was replaced.

**Fix.** The [encrypted tunnel](../tunnel-encryption.md) numbers every datagram, and a replay window that all workers share drops each duplicate before it is counted.
It needed neither a lower MTU nor a shared counter, as the first row below assumed. Datagrams of 0.3.0's format are no longer filtered, so during an upgrade all duplicates count.

**Not chosen in 0.3.0.**

| Option | Why not |
| --- | --- |
| A sequence number and a replay window | Exact, but the header's 72 bytes are full. It takes a new tunnel format with a lower MTU, and a counter for each peer that all workers share. |
| A serial number in Geneve's reserved bits | It would cover all packets, but RFC 8926 requires zeros. |
| The receiver skips tags that it has seen, without serial numbers | A VM's repeated packets, such as duplicate ACKs, would count as lost on a healthy path. |
| Both ends skip them | The ends' windows differ under reordering and after a restart, which again gives false losses. It also costs a set lookup for each packet at both ends. |
| Counts for each unit of the send time | Under steady traffic, duplicates still offset the losses of their own unit. |

**Test.** `DuplicateTest`; `test_duplicates_hide_no_tunnel_loss`, also with 1,400 bytes of ICMP;
`test_a_vms_repeated_replies_are_no_tunnel_loss` checks the other side.
