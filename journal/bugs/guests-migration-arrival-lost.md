# A migration that ended while the destination's switch was down left the VM without a network

**Found by** an independent tester (a model).

**How it showed.** After an outage of 4 s the port stayed bound to the source, although the guest kept sending at the destination.

**Cause.** Only QEMU's RARP frames requested the binding, and they were gone after 2 s. An outage of the controllers had the same effect.

**Fix.** Any frame [starts a probe](guests-stale-rarp-moves-port.md), whose answer requests the binding. An answer is held like any frame and starts the next probe, so the requests last as long as the guest answers.

**Cost.** Ten probes a second for each address family until the port is bound. A guest that sends nothing after the outage is found only at its next frame.

**Test.** `EthernetPortTest.OnlyARecentAnswerToAProbeRequestsTheBinding`.
