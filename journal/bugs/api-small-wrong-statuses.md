# Four requests got a wrong status or message

**Found by** an independent tester (a model).

**Symptom.** A router's `ha: false` and `distributed: false` got 400. An interface's ID that is no UUID got 404 instead of 400. A project's subnet pool create was told that it had named another project. An external subnet's `gateway_ip` could become a router's SNAT address.

**Cause.** A missing check in each.

**Fix.** Each is checked where its field is read.

**Test.** `ARouterAcceptsNeutronsDefaultsForHaAndDistributed`, `AnInterfaceWhoseIdIsNoUuidIsBadInput`, `OnlyTheOperatorCreatesASubnetPool` and `AnAllocatedAddressCannotBecomeTheGatewayIp`.
