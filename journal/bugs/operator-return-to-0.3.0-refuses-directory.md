# The documented return to 0.3.0 failed once a zone, a gateway or a new option had been used

**Found by.** An independent tester (a model).

**Symptom.** Every command of 0.3.0 exited with 2 on an unknown field of `cluster.json` or `config.json`, and the cluster stayed down.

**Cause.** The steps returned the store to the time of the backup, but not the cluster directory, into which later releases write new fields.

**Fix.** The steps save each directory with the backup, and put it back. That also removes the gateways and hosts that the backup lacks.

**Rejected.** Moving the new fields to files that 0.3.0 does not read: 0.4.0 is released, and reads them where they are.

**Cost.** Whoever upgraded without saving the directory must still delete those fields by hand.

**Test.** `test_a_cluster_with_a_zone_and_a_gateway_returns_to_0_3_0`.
