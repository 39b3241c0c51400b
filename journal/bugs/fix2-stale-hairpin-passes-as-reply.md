# A denied hairpin datagram that waited at its sender's switch passed as a reply

**Found by** an independent tester (a model), in a review of [the fix for private addresses](known-stale-datagram-passes-as-reply.md).

**How it showed.** After a pause of 0.3 s, 50 of 50 datagrams reached a VM without an ingress rule, which had opened flows on those tuples meanwhile.

**Cause.** The sender's half allows such a datagram, so nothing waited for it, and the receiver's external entry is confirmed from its creation.

**Fix.** A hairpin open always waits for its receiver's older frames, so a stale datagram opens its own half. A switch or gateway marks an opener's datagram that has waited (`kDelayed`).
Until the receiver's flow has had a reply, such a datagram passes only if it could open a flow.

**Cost.** When two VMs open flows to each other, as in UDP hole punching, a first datagram that has waited is dropped. A pause of under 200 ms may go unnoticed, and a sender of 0.4.0 marks nothing.

**Rejected.** Refusing every opener's datagram at an opener's entry would end hole punching.

**Test.** `HairpinTest.DatagramThatWaitedAtItsSendersSwitchIsNoReply`.
