# A denied datagram that waited at its receiver's previous host passed as a reply

**Found by** an independent tester (a model).

**How it showed.** A server sent 50 denied datagrams to a client whose switch was paused. The client migrated and opened flows on those tuples, and got all 50 when the previous host resumed.

**Cause.** The previous host passes packets on unjudged, and the new host compared its entry only with the time at which they reached it.

**Fix.** To the new host this is a delay in the underlay, so it [asks the sender](known-stale-datagram-passes-as-reply.md). A datagram from a public address had the same fault. The previous host now adds its own wait to such a datagram's delay, as a gateway does.

**Cost.** If a VM's rules deny opens from the outside, real replies that waited at its paused previous host since before the migration are dropped too.

**Test.** `DatagramThatWaitedAtThePreviousHostDoesNotPass`, in `RemoteReplyOrderTest` and in `ExternalReplyOrderTest`.
