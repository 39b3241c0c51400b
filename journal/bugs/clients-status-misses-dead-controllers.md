# With one endpoint, `status` overlooked dead controllers

**Found by** an independent tester (a model).

**Symptom.** With a Keystone login, whose catalog names one controller, it printed "OK: no problems" while the two others were dead.

**Cause.** It asked only the client's endpoints.

**Fix.** `/v1/health` says which peers a controller's forwarding links reach, and `status` uses that for those that it cannot ask. Their own addresses may be
unreachable behind a load balancer, so it does not try them.

**What remains.** If the only endpoint is a standby, no relay is listed: only the active controller has links to them.

**Test.** `test_status_through_one_endpoint_reports_the_other_controllers`.
