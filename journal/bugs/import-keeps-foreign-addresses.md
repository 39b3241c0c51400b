# An import into a new deployment kept the other cluster's addresses

**Found by** an independent tester (a model).

**Symptom.** After `restore --other-cluster` into an empty store, with no relay that knew a host, the hosts had the other cluster's tunnel addresses.

**Cause.** Without a live fleet, the restore used the backup's hosts, also from another cluster.

**Fix.** It takes addresses and machines from the cluster directory, removes the hosts that the directory lacks, and unbinds their ports.
The first version unbound every port of a deployment, as another tester (a model) showed: a controller's machine lists no remote switch.
It now gets `switches.json`. Without that file, as in a directory of 0.2.0, the backup's hosts stay.
A third tester (a model) added a switch and copied only its machine's directory, as `node add` said, so the import unbound that host's ports. The command now
names the controllers' machines too, and so does `node remove`. An import with an outdated file still removes such a host, and lists it and its ports.

**Cost.** None.

**Test.** `test_an_import_into_an_empty_store_keeps_this_clusters_addresses` and `test_an_import_into_a_new_deployment_keeps_its_bindings`.
