# A disaster recovery lowered the cluster version, and `up` then started no switch

**Found by.** An independent tester (a model).

**Symptom.** With the backup from before the upgrade, `up` got 409 for the gateway before it had started the switches, for which the raise waits.

**Cause.** Without etcd and the relays, nothing told the restore of the raise. `up` registered everything or nothing.

**Fix.** A gateway in the directory proves version 4. `up` registers what the version allows, starts the switches, and registers the rest after the raise.

**Rejected.** Taking a zone as proof: a deployment's `node add` accepts one before the raise, and a wrong raise stops every switch of 0.3.0.

**Second fix.** Such a recovery still resumed at the backup's version, or at 4, until every switch had reported, so one dead host delayed it for 10 minutes.
A switch never lowers its own version, and now reports it. The controller raises the version to that at once, unless a running node is outdated, as after a return to an earlier release.

**Limit.** The restore runs before the controllers, so the version is lower for about a second. If every switch has lost its policy cache too, nothing records the raise.

**Test.** `AConfiguredGatewayKeepsTheClusterVersionInARecovery` and `test_a_recovery_keeps_the_cluster_version_while_a_host_is_down`.

**Why that stays open.** Once etcd and the relays are lost, only switches know of the raise. While none has reported, the restore and the controllers have the same inputs as in a cluster whose switches still run the backup's release, and there a raise would refuse every switch.
A copy of the version in a controller's `state_dir` would cover the cases in which that disk survives; it was not tried. `test_a_recovery_keeps_the_cluster_version_while_every_switch_is_down` is expected to fail.
