# Removing the host route `::/0` deleted a guest's default route

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** Linux guests had none until the next advertisement, 300 s later, although the subnet had a gateway.

**Cause.** A route option for `::/0` with lifetime 0 overrides the router lifetime.

**Fix.** It is omitted while the port has a gateway.

**Test.** `test_removing_a_default_host_route_keeps_the_gateways`.
