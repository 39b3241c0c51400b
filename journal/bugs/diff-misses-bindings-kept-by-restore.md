# After a restore, `diff` omitted the migrations that the restore kept

**Found by** an independent tester (a model).

**Symptom.** After `backup` at epoch N, `port migrate` and `restore`, `diff N` printed `No changes.` After a later edit of the port, it showed
the new host as that of epoch N.

**Cause.** A restore keeps the live hosts and bindings, but installed only the backup's history, which a diff takes as complete. It also
missed a kept `udp_address`, an unbound port, and added, changed or removed hosts.

**Fix.** The restore compares its hosts and ports with the backup's, and adds a history entry at its own epoch for each affected project.
An import can unbind every port, and a row must fit into an etcd request, so further entries of 4 MiB take the preceding epochs. The restore has
discarded those, so no diff can begin or end among them.

**Cost.** The entries count towards the history's size limits, as the edits did. No format changes. Earlier restores get no entry.

**Test.** `RestoredCatalogTest.DiffShowsTheKeptHostsAndBindings` and `RestoredHistoryTest.ManyChangesAreSplitIntoRowsThatEtcdAccepts`.

**A regression,** which another tester (a model) found. The comparison paired hosts by number, so after an import had renumbered them, a failback's diff showed
unchanged hosts as deleted and created. It now pairs them by ID: `RestoredHistoryTest.ARenumberedHostIsNoChange`. A diff [had the same mistake](diff-splits-renumbered-hosts.md).
