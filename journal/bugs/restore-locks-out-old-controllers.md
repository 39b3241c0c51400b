# A restore locked out controllers of 0.1.0

**Found by** an independent tester (a model).

**Symptom.** The new `restore` succeeded while the controllers still ran 0.1.0. They could not read the restored store, so the API stopped.

**Cause.** A restore writes at least store format 2, and did not check who would read it.

**Fix.** If the store has format 1 and its head advances within 2 s, a controller of 0.1.0 is active, and the restore is refused.

**Cost.** 2 s for a restore onto a store of format 1.

**Test.** `test_restore_is_refused_while_controllers_of_version_0_1_0_run`.
