# Denied datagrams that waited at a gateway passed as replies

**Found by** an independent tester (a model), in a review of [the fix for switches](known-stale-datagram-passes-as-reply.md).

**How it showed.** The outside sent 50 denied datagrams during a gateway's pause of 0.23 s. The VM opened flows on those tuples, and got them all.

**Cause.** A host orders only its own queues, and a gateway forwarded whatever was under 1 s old.

**Fix.** The gateway sends an upper bound on the wait of a datagram from its pause or restart. An external entry has its creation time in the flow ID, which it did not use. A datagram that may be older than its entry passes only if it could open a flow.

**Cost.** A real reply that waits at a paused gateway is dropped if its flow opened during that pause, or up to 100 ms before. A pause of under 200 ms, or a restart of under 250 ms, may go unnoticed.

**Rejected.** Ordering the two at the gateway: the request may leave through another.

**Test.** `ExternalReplyOrderTest.DatagramThatWaitedAtAGatewayPassesOnlyByAnOlderEntry`.
