# Behind the packaged HAProxy, a paused controller blocked clients for 70 s

**Found by.** An independent tester (a model).

**Symptom.** Seven of nine clients hung although the active controller served the others.

**Cause.** The paused controller's kernel accepts connections, and HAProxy kept them after its check had failed.

**Fix.** `on-marked-down shutdown-sessions`, and checks every 250 ms.

**Test.** `test_a_paused_standby_leaves_no_client_hanging` in `tests/e2e/test_load_balancer.py`.
