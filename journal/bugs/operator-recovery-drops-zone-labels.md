# A disaster recovery lost the hosts' zones

**Found by.** An independent tester (a model).

**Symptom.** After a recovery from a backup older than `node label`, `status` called each zone survivable, and the wipe of one ended connections.

**Cause.** `up` sent labels only for hosts that were not registered, so that it would not undo `host set`. The restore had registered them all.

**Fix.** A three-way merge. Each host stores the labels that the cluster directory last gave it (`configured_labels`), and a label follows each change of those. The stored value travels with backups, so after a recovery the directory differs from it again. `up` and `node label` send the labels of up to 2,500 hosts in one epoch. `status` names each host that lacks them until `up` has run.

**Rejected.** Filling in only empty labels undoes `host set --zone none`, and misses a changed zone. Letting the restore take the directory's labels undoes every `host set`.

**Cost.** One field in the API, kept in the host's unused `description`. A host from an earlier release has no stored value, so only its empty labels are filled in, once; that includes one which `host set` has emptied.

**Test.** `test_up_restores_the_labels_that_a_disaster_recovery_has_lost`, and the unchanged `test_labels_survive_up_and_a_restore`.
