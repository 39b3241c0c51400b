# After a failed reload, systemd did not restart a node for 90 s

**Found by.** An independent tester (a model).

**Symptom.** After `systemctl reload` with an invalid key file, the unit stayed `reloading`, and a killed switch stayed
down.

**Cause.** `node reload` waited for `reloads_total` alone, and systemd restarts nothing while it runs.

**Fix.** It also reads `reload_failures_total` and checks that the process runs. It still reloads the other nodes, and
exits with 3 as before. No cost.

**Test.** `tests/e2e/test_restart_faults.py`: `test_failed_reload_is_reported_before_the_timeout`.
