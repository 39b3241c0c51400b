# `status` found no problem during a restore's quarantine

**Found by** an independent tester (a model).

**Symptom.** It printed `OK: no problems` while a VM's SNAT block carried nothing.

**Cause.** No check read the quarantine.

**Fix.** `/v1/status` has a problem of the kind `quarantine` while a project with public addresses is in it.

**Test.** `test_restore_keeps_the_connections_of_unchanged_assignments`.
