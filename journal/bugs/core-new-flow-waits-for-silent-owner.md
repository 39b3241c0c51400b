# A new UDP flow waited for a silent owner of its address

**Found by** the developer (a model), as a cost of [asking the owners](shared-address-wrong-owner-after-entry-loss.md).

**Symptom.** Within 6 minutes of a port's creation, its switch's start, a migration or a deletion, a flow's first datagram waited 250 ms
if an owner's switch was down or ran 0.2.0. Later flows waited 20 ms.

**Cause.** The switch assumed that every port which it began to serve had lost entries.

**Fix.** It asks only where something can have been lost. A port whose first binding is later than the table's creation has had no other table.
A restart loses only hints and the times of earlier losses, so the table's header now says until when any port must ask.

**Cost.** That time is one for the host: a restart within 6 minutes of one port's loss makes all of its ports ask. A table of 0.2.0 lacks it,
so [an upgrade counts as a loss](upgrade-sends-replies-to-wrong-owner.md).

**What remained.** After an upgrade, wipe, migration, deletion or hint the wait remains, and it cannot be removed without a wrong delivery. Take two runs.
In one, the standby has opened a flow, the sender has lost that entry, and the standby's switch is paused for 200 ms. In the other,
the flow is new and that switch is dead. Until the pause ends, the sender's switch has the same table and receives the same bytes in both.
If it forwards to the preferred owner in the second run, it does so in the first, where the reply reaches the wrong VM and the flow stays there.
Replicating every entry before its first delivery would separate the runs after a wipe, at a round trip for each new flow at all times.

**Test.** `EntryLossTest` and `test_a_new_flow_does_not_wait_for_a_standby_that_is_down`, whose case `wipe` was expected to fail.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. The packet that pins one of several owners waits for the holders, so a switch without a pin knows that the flow is new.
