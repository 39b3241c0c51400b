# The wait for a repeated revocation returned while denied packets passed

**Found by** an independent tester (a model).

**Symptom.** A client without an `Idempotency-Key` repeated a port update while the port's host was cut off. `wait=enforced` returned at once.

**Cause.** The second write changed nothing, so its epoch affected no host.

**Fix.** The wait also covers the earlier changes of the caller's project, or for the operator of the projects that the epoch wrote to. The scope's last change stands for the others, except for those
that took the scope from a host.

**Rejected.** Waiting for every earlier epoch: one dead host would delay all projects' waits by 2 s.

**Cost.** A write that changes no verdict can wait up to 2 s for an earlier one.

**Test.** `test_a_wait_for_a_repeated_revocation_covers_the_first`.
