# Multicast VRRP was not delivered if the shared address came fifth

**Found by** an independent tester (a model).

**How it showed.** Two keepalived guests both stayed master, and their advertisements counted as `no_route`.

**Cause.** The list was cut to four addresses before the foreign ones were skipped. Link-local addresses were skipped even if the ports had them as pairs.

**Fix.** Every address is checked until there are 16 receivers, link-local ones last. Reading the advertisement for claims already looked up each address, so the bound on its cost is of the same order.

**Tests.** `LinkTest.VrrpReachesTheOwnersOfAnyAdvertisedAddress`.
