# A router answered no ping to its external address, or to the advertised IPv6 gateway

**Found by** an independent tester (a model).

**How it showed.** Both usual checks of a guest's connectivity failed on a working network.

**Cause.** Only the interfaces' addresses counted as the router's, and the responder took no echo request.

**Fix.** The sender's switch answers for the SNAT addresses of its own routers, and the responder for its link-local address.
Pings from the outside or from another router's VMs still get no answer: a SNAT address admits no connection.

**Tests.** `test_a_router_answers_its_own_vms_pings_to_its_external_address` and `test_the_advertised_ipv6_router_answers_pings`.
