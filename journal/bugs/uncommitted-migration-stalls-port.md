# A migration that coincides with the loss of the relay majority stalls its port

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** Two of three relays failed, and a migration was requested within 0.1 s. It got 503. Until the relays returned, the port's packets were dropped as `restore_timeout`. No state was lost.

**Cause.** The record reaches etcd and the last relay, so every switch applies the binding. The new host reads the holders only once a relay majority has it (`ReplicatedPort::SetPlacement`).

**Open.** That rule keeps a wiped switch, whose start epoch comes from a relay majority, from trusting an outdated replica. Reading the holders at once gives a wrong verdict in the model (`uncommitted_binding`): the new host records an entry, the previous host and its
holders are wiped and restart below the uncommitted binding, and that host records the opposite one.
Not tried: committing the new host as a holder first, so that the previous host's restore must ask it. The new host would then use only committed listings
until its binding commits, and the controller would have to hold the request between two epochs. That would add a commit to every migration, and has not been checked in the model.
Keeping the previous binding until the commit would need two policy versions in each switch.

**Test.** `test_an_uncommitted_migration_does_not_stall_its_port` is expected to fail. It passes with a rename in place of the migration.
