# A restore lowered drop and hit counts

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `restore`, a project lost its counts on each host where it no longer had a port. Its other counts stayed.

**Cause.** A switch erased departed tenants at a new generation, because the restored history may give their numbers to other projects.
Keeping them by number alone would show one project's drop samples to another.

**Fix.** Each port, and each query of counters, carries a fingerprint of the project's ID. A switch keeps the counters, reports them only to that
project, and clears them when another project's port arrives with the tenant's number.

**Cost.** 9 bytes for each encoded port, and 8 in memory.

**Still open.** A port that a node of 0.2.0 encoded has no fingerprint, so counters that only such ports left behind are still lost.
`test_counters_of_ports_from_the_previous_release_survive_a_restore` is expected to fail.

**Tried and undone** (c910d17). A restore of the cluster's own backup told each switch the generation whose tenant numbers it had kept. The test passed.
But an independent tester (a model) used an empty etcd under 0.2.0 before the restore, so a second project got the first one's number in the same generation.
The first project then read the second one's drop samples. 0.2.0 recorded nothing that tells such histories apart, and lost counters are the lesser fault.

**Limits.** A query of all projects omits the samples that were left behind before a restore, but not their counts.

**Test.** `test_counters_of_a_former_host_survive_a_restore`; `test_a_project_with_a_departed_ones_number_gets_none_of_its_counters` checks the other side.
