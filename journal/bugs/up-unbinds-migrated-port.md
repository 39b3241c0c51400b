# `up` unbound a port that had just been migrated

**Found by** an independent tester (a model), by reading.

**Symptom.** `up` was [unbinding the ports of a removed host](operator-restored-host-blocks-registration.md) while the operator migrated one of them.
The migration was acknowledged, and the port ended unbound.

**Cause.** `up` listed the ports, and then updated each unconditionally.

**Fix.** Each update has the listed revision in `If-Match`. After a 412 or 404, the next list decides.

**Cost.** None.

**Test.** `test_up_does_not_unbind_a_concurrently_migrated_port`.
