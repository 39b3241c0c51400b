# `up` took a stopping controller for a running one

**Found by** an independent tester (a model).

**Symptom.** Just after a SIGTERM, `up` exited with 1 and left that controller stopped.

**Cause.** It skipped every live process, and started only etcd members again if they exited.

**Fix.** `up` and `node start` start a node once more if it ran before the command and exits during the wait. A stopping controller answers `/healthz` with `is stopping`, so the wait cannot end before its exit.

**Test.** `test_a_stopping_controller_is_started_again`.
