# SNAT and floating IPs used a subnet's oldest router

**Found by.** An independent tester (a model).

**Symptom.** VMs left with a transit router's address, and a floating IP stopped with that router.

**Cause.** Both took the oldest router with a gateway.

**Fix.** One function selects the router for floating IPs and blocks: an enabled one, then that at `gateway_ip`, then
the oldest. A floating IP keeps its number when it changes routers, and the former router's blocks drain. See [the
design](../assignment-suspension.md).

**Test.** `RouterAtTheGatewayIpServesItsSubnetWhileItIsUp` in `src/control/api/resources/assignment_updates_test.cc`.
