# Held SYN-ACKs of a reused 5-tuple kept each other waiting

**Found by** [the first run of `machines-500-full`](../fleet-0.5.0.md) on 0.5.0. It is a regression: in 0.4.0 an open between hosts never waited for late holders.

**How it showed.** 21,147 allowed packets were lost without proof, none of them in a stall of a machine's network. After a burst of loss on a machine with a third of its CPU time stolen, six of its
switches dropped SYN-ACKs as `holder_timeout` for up to four minutes. Only some pairs of VMs were affected, but those lost every open. A pair recovered only when its sender was cut off, its
switch was killed, or, apparently, the links to the holders had been timely for 5 s.

**Cause.** While its holders are late, a SYN-ACK waits until they have the entry's current version. If the client connects again from the same port meanwhile, a second SYN-ACK waits too. In every pass of the
hold queue, each recorded its own handshake in the entry again, which made a new version. So no awaited version was ever acknowledged. A packet waits for 10 s, and the workload reuses a tuple after
about a second, so the queue never emptied.

My first guess was a stream that was stuck. The losses of each pair of hosts ended at different times, which pointed at the flows instead.

**Fix.** While a flow's SYN-ACKs wait for holders, only one that answers the SYN entry changes the recorded handshake. An earlier one is then delivered as if it had been delayed after the switch.
Datagrams of two owners had the same guard already. SYN-ACKs of two different owners have no such cycle: the earlier one no longer matches the pin, and is dropped (`HeldSynAcksOfTwoOwnersDoNotDelayTheLatest`).

**Test.** `LateReplicationTest.HeldSynAcksOfAReusedTupleAllArrive`: none of three arrived before the fix.

**Cost.** One lookup in the hold queue's map for a SYN-ACK that does not answer a SYN entry. No ordinary open or established packet reaches that code.
