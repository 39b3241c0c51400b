# Each replay of a held ARP request counted against the port's limit

**Found by** an independent tester (a model).

**How it showed.** In a tenant of 1,100 ports, a guest that sent 270 requests a second lost 70% of them as `link_rate_limit`.

**Cause.** A request for an unknown address waits 250 ms, in case its port was deferred. Each replay took another token.

**Fix.** The held frame is marked as metered, as for QoS. Its replays take no token and repeat no announcement. A packet to an unknown address that finds its queue full now counts as `no_route`.

**Cost.** None.

**Not changed.** A flood to an unknown address still fills its own port's queue of packets that may be denied. A limit for each flow would drop a burst to a port that really was deferred.

**Test.** `EthernetPortTest.HeldRequestsTakeOneTokenEach`.
