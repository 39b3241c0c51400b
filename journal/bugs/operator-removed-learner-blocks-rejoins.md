# The removal of an etcd member that never started left its learner

**Found by** an independent tester (a model).

**Symptom.** `node remove` succeeded, but no member could join or rejoin afterwards.

**Cause.** A learner has no name until its etcd publishes one, and the removal looked only for names. etcd allows one learner (`ValidateConfigurationChange`), and a joining member removed a silent one only if the configuration had it.

**Fix.** The controller finds a nameless learner by its peer address, and removes it at once. A joining member removes any learner at whose address etcd has not answered for 5 s, which also repairs a cluster that 0.4.0 left so.

**Rejected.** The address as the value of `removed/NODE`: the members would keep removing a later learner at that address.

**Tests.** `test_a_member_that_never_started_is_removed` and `test_a_silent_learner_outside_the_configuration_blocks_no_rejoin`.
