# Router advertisements omitted host routes, and ignored a port's `dns-server`

**Found by** an independent tester (a model), as a lead.

**How it showed.** A guest got about 54 of 64 IPv6 host routes, and its subnet's nameserver although `extra_dhcp_opts` replaced or omitted it.

**Cause.** Options beyond one frame were dropped, and only DHCPv6 applied the port's options.

**Fix.** The options are spread over several advertisements, as RFC 4861 permits, for up to 256 routes and 256 on-link prefixes. The port's `dns-server` applies to them.

**Tests.** `test_all_ipv6_host_routes_are_advertised` and `test_a_ports_dns_server_overrides_the_advertised_one`.
