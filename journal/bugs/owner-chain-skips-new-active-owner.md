# Behind a gateway that lagged, a segment never reached the new active owner

**Found by** an independent tester (a model). No release had the code.

**How it showed.** A virtual IP had three owners. Its gateway was cut off from the relays when the owner of a connection claimed the address back, and the connection stalled.

**Cause.** The chain of owners assumed that the gateway had tried the active one.

**Fix.** [The search for the owner](floating-ip-former-owner-unreachable.md) asks all others, whichever is active.

**Test.** `FloatingIpTcpTest.SegmentFromAGatewayThatLagsReachesTheActiveOwner`.
