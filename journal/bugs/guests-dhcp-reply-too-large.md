# DHCP replies ignored the client's maximum size

**Found by** an independent tester (a model).

**How it showed.** BusyBox's `udhcpc` got no lease in a subnet with 48 host routes. Without a gateway, any client got routes to only about 32 other subnets.

**Cause.** Options 55 and 57 were not read, and the other subnets had a fixed limit of 255 bytes.

**Fix.** Options are written while they fit the client's maximum: the basic ones, the requested ones, the routes, and then the rest. The route list is cut between routes and keeps the default route.
A client that names no maximum still gets its requested options up to the MTU, because `dhclient` names none and accepts them. Option overload would add only 190 bytes, and was not built.

**Tests.** `test_a_dhcp_reply_fits_the_clients_maximum_size` and `test_a_guest_without_a_gateway_gets_routes_to_many_subnets`.
