# One wipe still hung some connections whose server speaks first

**Found by** an independent tester (a model), in [the first fix](core-one-wipe-strands-handshake.md). It found the last case by reading.

**Symptom.** The server's switch was wiped before it had replicated the handshake, and the final ACK was lost. In five cases every retransmitted SYN-ACK was dropped,
although the client had its entry.

| Case | Cause | Fix |
| --- | --- | --- |
| The client reused a tuple, and its address had another owner | The restored entry had the earlier connection's number | The SYN-ACK is sent without that entry, so the receiver compares it with its own |
| Another owner had the tuple before | The same | The SYN-ACK starts an owner query |
| The address had over 17 owners | A segment is copied to no more | The same |
| A retransmitted SYN crossed the first SYN-ACK | Its note made every later SYN-ACK look like a first one | An entry with exactly both of its numbers overrides the note |
| A simultaneous open | The receiver's entry was a responder's | That entry carries a SYN-ACK with the number of the noted SYN |

**Rejected.** Copying the SYN-ACK to every owner. That is either limited to 17 or lets one packet cause any number.

**Cost.** A SYN-ACK to a shared address, without a note or a matching entry, may wait 250 ms for a silent owner. The query's result leaves no hint,
because a nearby number does not show that the SYN-ACK is that owner's. So each retransmission asks again. No format changed.

**Limits.** A receiving switch of 0.2.0 does not compare the numbers, so [the first two fixes need an upgraded one](syn-ack-reaches-previous-owner-on-old-release.md).

**Tests.** The last five of `SynAckRetransmissionTest`.
