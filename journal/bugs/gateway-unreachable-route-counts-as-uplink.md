# An `unreachable` default route counted as a gateway's uplink

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** Only the route's mask was read, so hosts kept sending to a gateway that could forward nothing.

**Fix.** The route must have a device.

**Test.** `test_an_unreachable_default_route_is_no_uplink`.
