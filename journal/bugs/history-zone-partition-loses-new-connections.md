# Connections that opened inside a partitioned zone ended at its evacuation

**Found by** an independent tester (a model), in two recorded histories. 0.4.0 has it too.

**Symptom.** Of 6 hosts in 3 zones, one zone was partitioned. 0.7 s later, while their leases lasted, 50 connections opened between its two hosts. After both ports had migrated to other zones, none passed a packet again.

**Cause.** The holder in the host's own zone answered, so the switch took its link for working and [the other two holders for dead](fix5-two-dead-holders-stop-opens.md), and awaited neither.
They were running. The new host read their two complete replicas, and so abandoned the hosts that had the entries. A restore does that because at most one holder may lack an entry.

**Fix.** An open now waits for all holders but one, however many there are, unless the switch has evidence that no partition separates it from them (`ReplicatedPort::MayBePartitioned`). The pin of an address pair follows the same rule.

- It has a relay's lease that began after their silence did. Only the side that can commit a migration gets one. This needs no labels, and no controller.
- If they are in two other zones, a switch outside its zone has answered since. That covers a partition of the switches alone. The planner pings its candidates there.

An idle switch notices no silence until its first push, which could be at any time while its lease lasted. So an open also awaits the acknowledgements whenever the newest relay lease is over 0.5 s old.

| Option | Result |
| --- | --- |
| Wait until the silent holders are delisted or renewed. | Not built. It needs no evidence, but stops opens while the controllers are down, which was fix5-two-dead-holders-stop-opens. |
| Always require a copy in another zone. | Not built. The loss of one of two zones would stop the other's opens. |
| Rely on the planner's search for a replacement to ping other zones. | With all three holders dead, opens waited for over 0.4 s, because each pong restarts the attempts. |

**Cost.** `OpenConnections` made 563, 518 and 503 thousand opens a second, and 0.4.0 549, 541 and 550, on a machine with a load of over 100. That includes other fixes; this one adds a lease lookup to each open.
With a stale lease, an open takes a round trip more. Beside two dead holders an open also awaits the next lease, at most about 0.3 s, which overlaps the 0.24 s that it waited before.
If every switch of two of three zones is dead, opens within the third wait until those holders are delisted.

**What remains.** The opens before the switch [notices the silence](known-late-replication.md) have not waited: those of 100 ms, within the first 0.5 s of a partition from the relays. And hosts without labels that reach the relays and each other, but no other switch, cannot tell that from dead holders.

**Why the checks missed it.** The simulator's oracle accepts any loss after a restore has read two complete replicas. The model was not examined.
A general check needs the remainder above fixed first, so the simulator has a scripted run.

**Tests.** `ZonePartitionTest`, of which five fail without the fix, and the simulator's `ConnectionThatOpensInAPartitionSurvivesTheEvacuationOrHasWaited`.
