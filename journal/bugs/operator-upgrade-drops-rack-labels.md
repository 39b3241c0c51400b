# After an upgrade from 0.3.0 no host had its rack

**Found by.** An independent tester (a model).

**Symptom.** The next added host was the only one with a rack, and all 32 others chose it as a holder.

**Cause.** 0.3.0 registered no racks, and `up` [never updated a registered host](operator-recovery-drops-zone-labels.md).

**Fix.** The same. While the cluster version is 3, `up` registers hosts without labels instead of failing with 409.

**Rejected.** Labelling at the raise of the version: no controller has the directory.

**Cost.** The operator runs `up` after the upgrade; `status` asks for it.

**Test.** `test_up_labels_a_host_that_was_registered_without_labels`.
