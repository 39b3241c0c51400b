# Outbound packets from a port's previous host left after later ones

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** Hosts drop such a packet as `overtaken`, but gateways did not compare the senders' bindings.

**Fix.** `OutboundSenders` does, for as long as a binding is newer than some lease. Other packets cost two comparisons.

**Test.** `FloatingIpTest.PacketFromAPreviousHostDoesNotLeaveAfterALaterOne`.
