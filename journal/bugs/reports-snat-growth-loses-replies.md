# The first replies to a new block of SNAT ports were lost

**Found by** an independent tester (a model).

**How it showed.** While the gateways' control links stalled for 0.5 s, a switch doubled a VM's SNAT ports. Queries from the new block left, and the gateways dropped their replies as `no_assignment`.

**Cause.** The switch used a block as soon as it had applied the edit itself. No client can wait for that edit's enforcement, because the switch makes it.

**Fix.** A gateway's pong has [its highest assignment number](restart-forgets-snat-blocks-known-to-gateway.md). A port uses its further blocks only once every gateway that the host prefers has them. If the older blocks
run out meanwhile, opens wait. A search that met the new block also requested a second doubling at once, and no longer does.

**Cost.** A new block is usable up to 100 ms later. A gateway of 0.4.0 reports none, and counts as current. A port's first block or floating IP is used at once: its creator can wait for enforcement.

**Rejected.** Preferring the older blocks for 2 s decides by a timeout. Holding the outbound packet at a gateway that lags misses the reply, which may enter through another.

**Test.** `SnatTest.NewBlockIsUsedOnlyOnceEveryGatewayHasIt`.
