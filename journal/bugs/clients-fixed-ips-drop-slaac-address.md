# Setting a port's IPv4 addresses removed its SLAAC address

**Found by** an independent tester (a model).

**How it showed.** An update whose `fixed_ips` named only IPv4 addresses cut the port's IPv6 connections. A create with such a list, as Nova sends for a chosen address, gave it no IPv6 address. Neutron 21 keeps and adds that address.

**Cause.** Only a create without `fixed_ips` looked at the SLAAC subnets.

**Fix.** A create adds an address in each SLAAC subnet, and an update keeps those that the port has. Routers' interfaces are exempt, as in Neutron, so `import neutron` copies their lists unchanged.

**Test.** `LinkSettingsTest.FixedIpsThatOmitASlaacSubnetKeepItsAddress`.
