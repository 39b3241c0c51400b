# Each `node restart` renewed a held packet's timeout

**Found by** an independent tester (a model).

**How it showed.** A datagram that waited for holders through two restarts was delivered after 20 s, against a limit of 10 s.

**Cause.** Its arrival time was in the queue's item, which the handover did not encode.

**Fix.** It is part of `HeldPacket`, and the successor keeps it. A packet from release 0.4.0 has none, and starts again once.

**Cost.** The time of a restart without a handover now counts against the packet's timeout.

**Test.** `HoldTransparencyTest.HandoverDoesNotRenewATimeout`.
