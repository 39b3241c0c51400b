# The packaged HAProxy kept using a cut-off controller

**Found by.** An independent tester (a model).

**Symptom.** A third of all requests got 503.

**Cause.** Its check, `OPTIONS *`, succeeds in any state.

**Fix.** The response has the header `X-Epochwall-Ready`, which the check reads. If no controller is ready, HAProxy uses
any that runs, so that clients still get the cause.

**Alternative.** `/healthz` also fails for a full etcd, when reads still work.

**Limit.** A controller notices the loss of etcd after 2 s. [A later fix](load-balancer-chooses-failed-controller.md) keeps new connections from it meanwhile.

**Test.** `test_a_cut_off_standby_reports_it_and_gets_no_requests` in `tests/e2e/test_load_balancer.py`.
