# `status` called a zone's loss survivable although every gateway was in that zone

**Found by** an independent tester (a model).

**How it showed.** With three zones and one gateway, `status` said that the loss of its zone can be survived. Afterwards no project had an external connection.

**Cause.** `AssessZones` got no gateways.

**Fix.** If the cluster has gateways, a reachable one must remain in another zone.

**Test.** `ZoneStatusTest.AReachableGatewayMustRemain`.
