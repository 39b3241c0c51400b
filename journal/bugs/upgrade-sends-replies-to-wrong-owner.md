# After an upgrade, UDP replies went to the wrong owner

**Found by** an independent tester (a model). It was a regression of [asking the owners only after a loss](core-new-flow-waits-for-silent-owner.md).

**Symptom.** Release 0.2.0 deleted a standby's flow at the server's end only. Once the server's switch was upgraded, the replies reached the preferred owner.

**Cause.** `entry_loss_expiry` is 0 in a table of 0.2.0, which was read as "nothing was lost".

**Fix.** A switch that inherits such a table records a loss.

**Cost.** For 6 minutes after a switch's upgrade, a new UDP flow to a shared address waits for the owners: up to 250 ms if one's switch still runs 0.2.0.

**Test.** `test_a_flow_deleted_at_one_end_keeps_its_owner_across_an_upgrade`.

## Again, from 0.3.0

[Pins](../pins.md) removed the owner queries, and the same test failed: 0.3.0 keeps such a flow's owner in private memory, and hands over only the table.
The active owner's switch cannot tell either, because the reply looks like an allowed new flow. Only the real owner's entry records it.

| Option | Result |
| --- | --- |
| Each owner announces its connections at the upgrade. | Not built. The owner may still run 0.3.0, and a packet would have to wait for the end of every announcement. |
| The successor waits until `entry_loss_expiry` has passed. | Not built. Traffic on such a flow renews it. |
| The old owner queries. | Rejected: they choose by sequence distances, clocks and a timeout. |
| Ask every owner whether it has the connection, and act only on a complete and unambiguous result. | **Chosen** (`pipeline/pin_recovery.h`). It uses the messages of 0.3.0's traces. |

**Cost.** While `entry_loss_expiry` lasts, a new UDP flow to a shared address waits for a dead owner's switch until that port is disabled. `trace` names the active owner until the flow's first packet.

**Twins.** A TCP connection stalled in the same way. And a switch of 0.3.0 got no answer from an upgraded owner, so its timeout chose the active one. Upgraded switches now answer it for datagrams.

**Tests.** Those of `test_upgrade_owners.py` that call `delete_server_entry`.

## Again, after a later wipe or migration

**Cause.** Only the table recorded the loss, and a restore counted as one only at cluster version 3. A table that was restored after the whole upgrade,
before the flow's next packet, asked no owner.

| Option | Result |
| --- | --- |
| Every restore counts as a loss, for good. | Rejected. After any migration, new flows to a shared address would wait for a dead owner, in clusters that never ran 0.3.0. |
| The log records when the version rose. | Rejected. Switches would compare wall clocks, and entries age by a clock that stops during an outage. |
| A port's host tells its holders about its own loss. | Rejected. A holder of 0.3.0 would not store it, and a wipe can follow the upgrade's end at once. |
| Every switch records when it last saw version 3, and streams carry that. | **Chosen** (`conntrack/upgrade_window.h`). A restore counts as a loss for as long as a pin of 0.3.0 would have lasted. |

Both an open and its answer carry the remaining time, so it survives the wipe of every switch in turn. It is lost only with the port's table and all of its replicas.

**Cost.** For 6 minutes after the upgrade (for segments without an entry, 5 days), a wipe or migration costs what it did during the upgrade.

**Tests.** `test_a_flow_deleted_at_one_end_keeps_its_owner_in_a_migration_after_the_upgrade`, `test_a_connection_deleted_at_one_end_keeps_its_owner_if_the_upgraded_table_is_lost`
and `UpgradeWindowTest`.
