# A restore lowered drop and hit counts

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `restore`, a project lost its counts on each host where it no longer had a port. Its other counts stayed.

**Cause.** A switch erased departed tenants at a new generation, because the restored history may give their numbers to other projects.
Keeping them by number alone would show one project's drop samples to another.

**Fix.** Each port, and each query of counters, carries a fingerprint of the project's ID. A switch keeps the counters, reports them only to that
project, and clears them when another project's port arrives with the tenant's number.

A port that a node of 0.2.0 encoded has no fingerprint. Such ports exist only until the first restore by a later version, which encodes every port anew.
A restore of this cluster's backup therefore writes that backup's generation into each host, as `origin_generation`, and the backups that descend from it keep the value.
Later projects get higher numbers, so a number of that generation has kept its project. An import clears the value.

**Cost.** 9 bytes for each encoded port, and 8 in memory; 2 for each encoded host.

**Not chosen,** by reasoning alone. A fingerprint in the edit that removes the last port would need the relays to pass it to a host that no longer holds the tenant.
The generation in the query alone comes too late for a project that returns to the host first.

**Limits.** Counters without a fingerprint are discarded unless the restored policy descends from their generation, since nothing else shows whose they are.
That takes an import, or a backup from before a restore by 0.2.0. A query of all projects omits the samples that were left behind in other generations, but not their counts.

**Test.** `test_counters_of_a_former_host_survive_a_restore` and `test_counters_of_ports_from_the_previous_release_survive_a_restore`;
`test_a_project_with_a_departed_ones_number_gets_none_of_its_counters` checks the other side.
