# A migration that coincides with the loss of the relay majority stalls its port

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** Two of three relays failed, and a migration was requested within 0.1 s. It got 503. Until the relays returned, the port's packets were dropped as `restore_timeout`. No state was lost.

**Cause.** The record reaches etcd and the last relay, so every switch applies the binding. The new host reads the holders only once a relay majority has it (`ReplicatedPort::SetPlacement`).

That rule keeps a wiped switch, whose start epoch comes from a relay majority, from trusting an outdated replica.

## Options

| Option | Result |
| --- | --- |
| Read the holders at once. | A wrong verdict in the model (`uncommitted_binding`): the new host records an entry, the previous host and its holders are wiped and restart below the binding, and that host records the opposite one. |
| Keep the previous binding until the commit. | Not built. Each switch would need two policy versions. |
| Commit the new host as a holder first, and then use every listing of the binding. | A wrong verdict in the model (`uncommitted_listing`): after a wipe below the binding, the new host took the replicas that the binding lists for empty. |
| The same, with only the committed listings. | A lost entry, and then a wrong verdict, in the model (`uncommitted_release`): the restored host released the previous one, which was wiped, restarted below the binding and recorded an entry that the release then discarded. |
| The same, and no delisting before the binding's commit. | **Built:** [prepared migrations](../../docs/placements.md#prepared-migrations). |

A restore under the previous binding must then read the new host, which answers only if it was wiped too. A deferred listing does not count, because TCP handshakes do not wait for it.

The model's random actions found the first failure once in 276,375 seeds. A compound action that migrates without a commit, wipes hosts and returns the VM finds it at seed 1,365, the second at 12,250 and the third at 662,482.
The third design had passed 600,000 seeds without that action, and the simulator. The last passed 480,000 seeds that all have it.

That action also failed at seed 329,565, without any prepared binding. A SYN-ACK waited at the new host while the VM returned to its wiped previous host and opened the tuple in reverse. Its release then replaced that
connection, which is [limit 6](../../docs/guarantees.md#limits) with the two handshakes reordered, and needs a wipe of the previous host and all holders while one packet waits. It is not fixed: the action now drops such a packet, and single actions can still form the case.

The model has no new binding on the same host, as for a new `udp_address`. That counts as prepared too, by argument: only a wipe takes
that host back below the binding, and the wipe ends the table.

**The controller.** Any write may move a port: an update, a bulk one, a transaction, a rollback, or a VM's own arrival. So the check is at the end of every write. It is undone, the destinations are listed, and it runs again after
that commit, at most three times. Until its response, the controller ignores the previous host's requests to delist a destination.

**A case that the model lacks.** A restore from a backup can discard a binding that only a lost relay had. The previous host then has its former binding again, and would have skipped the holders that only it could have written to.
A table now reads every listing of an earlier generation.

**Cost.** One more epoch and commit for a migration to a host that is not a holder, which in a large fleet is nearly every one. In three runs of 60 migrations each, on three cores of a busy machine,
the response's median was 13.9, 16.5 and 16.8 ms, beside 6.5, 8.5 and 9.2 ms for a migration to a holder. The previous host forwards during the added time.

**Still open.** The stall remains during an upgrade from 0.3.0, and for a port with fewer than two holders that moves to another host. Listing that host would make the restore need two complete replicas, although the previous host may be dead.
`test_an_uncommitted_migration_does_not_stall_its_port_during_an_upgrade` is expected to fail.

**Tests.** `test_an_uncommitted_migration_does_not_stall_its_port`, `PreparedMigrationTest`, `ReplicatedPortTest`, and five cases of `MigrationTest`. The one that forbade any open before the commit now moves the port to an unlisted host.
