# The quorum alerts did not fire in a partition

**Found by.** An independent tester (a model).

**Symptom.** Edits got 503 while every node answered Prometheus. Dead switches were also left out of
`EpochwallSwitchesUnhealthy`.

**Cause.** The rules used only `up`, or an average over the nodes that answer.

**Fix.** They use `etcd_server_has_leader`, the new `epochwall_controller_relay_up`, and the number of targets.

**Test.** `tests/e2e/alerts_test.yml`.
