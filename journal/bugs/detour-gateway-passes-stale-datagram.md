# A denied datagram that waited on a detour passed as a reply

**Found by** an independent tester (a model), in a review of [the detours](edge-one-way-cut-gateway-keeps-routes.md). No release had the code.

**How it showed.** The gateway that passed another's packets on was paused for 1 s, and the VM opened their flows meanwhile. All 50 were delivered.

**Cause.** That gateway did not add its own delay to the header.

**Fix.** It does, as a port's previous host does.

**Test.** `FloatingIpUdpTest.DatagramThatWaitedOnADetourIsNoReply`.
