# A restored entry took a denied datagram between two floating IPs for a reply

**Found by** an independent tester (a model).

**How it showed.** 50 denied datagrams waited for 0.9 s at their sender's paused switch. The receiver opened those tuples and then migrated, or its switch was wiped, and it got all 50.

**Cause.** A delayed datagram from another opener passes only once the flow has had an answer. That was read from `Entry::kEstablished`, which every restored entry has, because it selects the longer timeout.

**Fix.** `Entry::kAnswered` is set only by a packet, is not replicated, and is cleared at a new binding.

**Cost.** If both VMs have opened the flow, and it is allowed only from the receiver, delayed datagrams are dropped after a restore until one arrives without a delay.

**Test.** `HairpinTest.DatagramThatWaitedAtItsSendersSwitchIsNoReplyToARestoredEntry`.
