# Setting a port's IPv4 addresses removes its SLAAC address, and cuts its IPv6 connections (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `clients-fixed-ips-drop-slaac-address` in tests/open_bugs.

**Class** B (allowed traffic is dropped; an undocumented difference from Neutron). **Needs** plain use in a network with a `slaac` or `dhcpv6-stateless` subnet.

**Promise** API35: `/v2.0/` behaves as Neutron except for the listed differences. No page lists this one.

**Trigger** `PUT /v2.0/ports/ID` with `fixed_ips` that name only IPv4 addresses. Or a create with such a list, which Nova sends for a server with a chosen `fixed_ip` (seen with the real Nova: the instance has no IPv6 address).

**Expected** The port has its SLAAC address. The real Neutron 21 of build-openstack kept it in the update and added it in the create, even with `fixed_ips: []`.

**Got** The update removes it and cuts an established IPv6 connection. The new port has none. With `--control` the requests name the SLAAC subnet too, and all holds.

**Cause** src/control/api/resources/fixed_ips.cc:134: `AssignFixedIps` clears all addresses. Only `AssignDefaultFixedIps` (:127) adds those of the SLAAC subnets.

**Fix** In a create, add the address of each SLAAC subnet. In an update, keep those that the port has. Exempt routers' interfaces, and a port that takes the gateway's address. `import neutron` sends complete lists; check that it adds nothing then.
