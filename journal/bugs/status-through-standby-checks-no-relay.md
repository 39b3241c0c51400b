# `status` through a standby checked no relay

**Found by** an independent tester (a model).

**Symptom.** With a load balancer as its only endpoint, `status` could report no problem beside a dead relay.

**Cause.** `GET /v1/health` is one controller's view, and only the active one knows the relays.

**Fix.** `status` then asks for `/v1/health/active`, which is routed like any other request.

**Test.** `test_status_through_any_one_endpoint_reports_a_dead_relay`.
