# A disabled router kept its subnets from another router's gateway

**Found by.** An independent tester (a model).

**Symptom.** Datagrams were dropped as `no_route`, and a new floating IP was `DOWN`, although a second router was up.

**Cause.** The oldest router was selected once, whatever its state.

**Fix.** One function selects the router for floating IPs and blocks: an enabled one, then that at `gateway_ip`, then
the oldest. A floating IP keeps its number when it changes routers, and the former router's blocks drain. If the other
router is full, the edit still succeeds, and the controller tries again every 180 s.

**Rejected.** Moving the blocks, which ends the connections that enabling the router again should resume.

**Test.** `RouterAtTheGatewayIpServesItsSubnetWhileItIsUp` and `DisablingARouterSucceedsWhileItsReplacementIsFull` in
`src/control/api/resources/assignment_updates_test.cc`.
