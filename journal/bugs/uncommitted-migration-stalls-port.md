# A migration that coincides with the loss of the relay majority stalls its port

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** Two of three relays failed, and a migration was requested within 0.1 s. It got 503. Until the relays returned, the port's packets were dropped as `restore_timeout`. No state was lost.

**Cause.** The record reaches etcd and the last relay, so every switch applies the binding. The new host reads the holders only once a relay majority has it (`ReplicatedPort::SetPlacement`).

**Open.** That rule keeps a wiped switch, whose start epoch comes from a relay majority, from trusting an outdated replica. Reading the holders at once gives a wrong verdict in the model (`uncommitted_binding`): the new host records an entry, the previous host and its
holders are wiped and restart below the uncommitted binding, and that host records the opposite one.
Not built: committing the new host as a holder first, so that the previous host's restore must ask it. The new host would then use only committed listings
until its binding commits, and the controller would have to hold the request between two epochs. That would add a commit to every migration.
The model, changed to that and given three times the stalled commits and wipes, passed 400,000 seeds; without the earlier listing it found a stale copy at seed 138,786.
A first version also wrote to the holders that the binding itself lists, and lost an entry: after a wipe below the binding, the host took those replicas for empty.
So the new host may use only committed listings, and a deferred listing of itself was not counted as one.
What remains is the controller's part: every write that changes a port's host, also a bulk one, a transaction or a rollback, must be undone, wait for the listing's commit and run again,
and the previous host must not delist the new one meanwhile.
Keeping the previous binding until the commit would need two policy versions in each switch.

**Test.** `test_an_uncommitted_migration_does_not_stall_its_port` is expected to fail. It passes with a rename in place of the migration.
