# Disabling a router sent the flows of its default route past the appliance

**Found by.** An independent tester (a model), in the fix of edge-disabled-interface-leaks-private-traffic.

**Symptom.** A subnet had a gateway router, and another with `0.0.0.0/0` to an appliance. With the second disabled, new
flows left through the first.

**Cause.** A default route counted only while the sender's interface was enabled, so that a disabled router would not
block its replacement. That failed open.

**Fix.** It counts regardless, except for its own next hop. A replaced router must lose the route, or the subnet.

**Test.** `DefaultRouteOfADisabledRouterStopsAllButItsNextHop` in `src/switch/pipeline/external_routes_test.cc`.
