# A restore lowers drop and hit counts (open)

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `restore`, a project loses its counts on each host where it no longer has a port. Its other counts stay.

**Cause.** `PortTable::RefreshGeneration` erases departed tenants, because the restored history may give their numbers to other projects.

**Options, none built.** Keeping the counters would show one project's drop samples to another. A fix needs the project's identity with the
counters and in each query. A switch has only `Port.fingerprint`, which also depends on the port's ID.

**Test.** `test_counters_of_a_former_host_survive_a_restore`, expected to fail.
