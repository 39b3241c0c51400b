# After an upgrade, UDP replies went to the wrong owner

**Found by** an independent tester (a model). It was a regression of [asking the owners only after a loss](core-new-flow-waits-for-silent-owner.md).

**Symptom.** Release 0.2.0 deleted a standby's flow at the server's end only. Once the server's switch was upgraded, the replies reached the preferred owner.

**Cause.** `entry_loss_expiry` is 0 in a table of 0.2.0, which was read as "nothing was lost".

**Fix.** A switch that inherits such a table records a loss.

**Cost.** For 6 minutes after a switch's upgrade, a new UDP flow to a shared address waits for the owners: up to 250 ms if one's switch still runs 0.2.0.

**Test.** `test_a_flow_deleted_at_one_end_keeps_its_owner_across_an_upgrade`.
