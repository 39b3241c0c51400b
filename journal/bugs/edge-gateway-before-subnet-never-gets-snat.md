# A router that got its gateway before the external subnet never got SNAT

**Found by.** An independent tester (a model).

**Symptom.** It showed `enable_snat` and no address, and packets were dropped as `no_route`.

**Cause.** A router without an address counted as one without SNAT.

**Fix.** `enable_snat` decides. A new external subnet marks the projects of such routers as pending, and their steps
give the routers and ports their addresses and blocks.

**Test.** `RouterGetsItsAddressWhenItsExternalNetworkGetsASubnet` in
`src/control/api/resources/assignment_updates_test.cc`.
