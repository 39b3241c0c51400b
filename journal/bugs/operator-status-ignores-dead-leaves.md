# `status` ignored dead leaves

**Found by.** An independent tester (a model).

**Symptom.** It printed "OK: no problems" with every leaf dead, and with a relay or an etcd member cut off from its
peers.

**Cause.** It asked only the controllers, which know no leaves and see only their own links.

**Fix.** With the operator directory it also runs the health checks of `node list` for leaves, relays and etcd members.

**Cost.** A silent node delays it by up to 3 s instead of 2.

**Test.** `test_status_names_dead_leaves` in `tests/e2e/test_operator_commands.py`.
