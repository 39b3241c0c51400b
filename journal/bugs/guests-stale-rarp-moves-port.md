# A RARP frame that had waited took the port from its running VM

**Found by** an independent tester (a model).

**How it showed.** A VM migrated to a host whose switch was paused, and back. When that switch resumed, it had the port bound to itself, and the VM was cut off for good.

**Cause.** A RARP frame of any age requested the binding.

**Fix.** `VmArrival` accepts a RARP frame only for 500 ms from its earliest possible arrival. Any other frame of an arriving device, and an older RARP frame, makes the switch probe the guest by ARP and neighbor solicitation.
The probe's nonce is its time, and an answer counts for 500 ms from then.

**Cost.** A guest that has configured neither the port's first IPv4 address nor its first IPv6 address answers no probe. It needs a RARP frame that has not waited, or the API.

**Rejected.** Letting any frame bind: the source's last frames could take the port back. Only probes: they would fail for such guests in plain use.

**Test.** `EthernetPortTest.OnlyARarpFrameThatHasNotWaitedRequestsTheBinding` and `OnlyARecentAnswerToAProbeRequestsTheBinding`.
