# A fragmented denied datagram that had waited at a gateway passed as a reply

**Found by** an independent tester (a model).

**How it showed.** Denied datagrams of 2,000 bytes waited for 0.8 s at a paused gateway while the VM opened their tuples. It got all 100 fragments, and none of smaller datagrams.

**Cause.** The gateway's delay is in the header's entry ID, which the host cleared when it recorded a fragment's L4 fields.

**Fix.** An external packet keeps that field.

**Test.** `ExternalReplyOrderTest.FragmentsThatWaitedAtAGatewayDoNotPass`.
