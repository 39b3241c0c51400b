# On a saturated link, two wipes ended connections that were over 4 s old

**Found by** an independent tester (a model). 0.4.0 had weakened the promise of 100 ms instead.

**Symptom.** One VM sent twice the rate of a shared uplink. After two wipes, another tenant had lost 205 to 406 of 520 connections, up to 4.6 s old.
Without congestion, a connection of 103 ms ended if both ends' first pushes were lost.

**Cause.** Changes yield to congestion, but opens did not. And a push left after 90 ms, so its repetition came after 110.

**Fix.** A push leaves after 65 ms. While holders are [late](../../docs/placements.md#late-holders), the packet that opens a connection waits until four hosts have
or will soon have an entry. Between hosts, only the end that records the connection last waits: the other end's entry is one of the four copies.

| Option | Result |
| --- | --- |
| Every open waits. | Not built. It alone is exact when a link fails suddenly, but costs every open a round trip and pushes of its own. |
| Exempt changes from the window again. | Not built. No sending rate makes the promise true on any link. |
| A waiting open expedites its push and has silent holders replaced, as within one host. | `CongestionTest` collapsed: 45 s after the overload, 3.4 times the normal rate, and 26% of the handshakes completed. |
| The same only while some holder is timely. | 1.32 to 1.34 times the normal rate, against a limit of 1.3. |
| **On a lossy link it waits for the usual batch. If no holder is timely, only one that is silent for 1.5 s is replaced.** | Chosen. |
| Never await a silent holder. | With 35% loss, a holder is silent now and then, and a connection had three copies. So it is excused only if the other links are not lossy, or it has answered nothing since it became late. |
| Any late push marks the link for 5 s. | After a short partition, opens waited for batches. Now only a late answer does, and not that to a silent round. |

**Cost.** A host with 11 opens a second sends about a tenth more datagrams. With two silent holders, connections between hosts now wait as those within one host do.
A holder with a round trip of over 35 ms delays the opens that need it by that round trip.

**What remains.** Connections that open in the 100 ms before a link's trouble is noticed have not waited. They are exposed until the link carries their entries.

Only a wait of every open can fix that. If a VM gets an opening packet before four hosts have an entry, let every link fail at that instant. Nothing that a switch does later adds a copy, and 100 ms later three wipes end the connection.

That wait was tried afterwards, by counting every holder that has not acknowledged the entry as late. The test of this case then passed, but 28 other tests of the pipeline failed. Most only assume that an open between hosts is not held.
`OneDeadHolderDelaysNoOpen`, `TwoDeadHoldersDelayNoOpenBesideTwoThatWork` and `DeadStandbyDelaysNoNewFlow` show the real cost: a dead holder looks like the failing link, so it stops opens until its silence is noticed.
The congestion tests passed. It was not kept, and the rate of opens was not measured.
In a second try, `OpenConnections` did not finish in 50 s, against 17 s without the wait. The cause was not traced; its testbed may not release held opens.
Opens now wait like that only while the lease is stale, which [narrows the case of a partition](history-zone-partition-loses-new-connections.md).

**Tests.** `LateReplicationTest`. `ReplicasKeepUpDespiteRandomLoss` has its 200 ms again, and its later form is a test of its own. `KnownIssueConnectionThatOpensAsALinkFailsHasItsCopiesInTime` is expected to fail.
