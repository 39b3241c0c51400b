# A standby that could not reach the active controller reported no problem

**Found by.** An independent tester (a model).

**Symptom.** It answered every request with 503, and `/healthz` with 200.

**Cause.** A standby counted as healthy whenever `head` named another controller.

**Fix.** It reports a problem once `head` has advanced for 500 ms while the link was silent. Silence alone would also
mark the standbys during every failover.

**Test.** `test_a_cut_off_standby_reports_it_and_gets_no_requests` in `tests/e2e/test_load_balancer.py`.
