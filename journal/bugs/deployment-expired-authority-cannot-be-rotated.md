# The authority expired without a warning, and could then not be replaced

**Found by.** An independent tester (a model).

**Symptom.** `status` reported nothing. Afterwards each `rotate ca` exited with 3 and left an etcd member outside the
cluster.

**Cause.** Only a node's own certificate was monitored. The first step restarts etcd with the old certificates.

**Fix.** A node reports the earlier of its own and its authority's expiry, and `rotate certificates` refers to `rotate
ca` in the authority's last 30 days. After an expiry, `rotate ca` takes two steps at once and restarts the members
together. Only a local cluster was tested.

**Test.** `test_an_expiring_authority_is_reported_and_can_be_replaced_afterwards` in
`tests/e2e/test_rotation_recovery.py`.
