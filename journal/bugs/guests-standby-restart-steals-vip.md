# A restart of the standby's switch took the virtual IP from a healthy keepalived master

**Found by** an independent tester (a model). 0.1 s after the start the standby had a claim, and for a second no datagram reached the master.

**Cause.** The isolated standby had become master. Its device's holder discarded the advertisements, but recorded the gratuitous ARP. The new switch did not know that VRRP
spoke for that address, so it probed at once, and the standby answered before it had heard the master.

**Fix.** The holder also keeps the last VRRP packet of each virtual router, unparsed, because it is privileged. The switch reads them at the offer. For three intervals
from such a packet, only VRRP can claim its addresses, as if the switch had been running. That also covers keepalived's repeated ARP after the start, and neighbor advertisements.

**Rejected.** Delaying every inherited announcement by 1.5 s fails for longer intervals, and slows each failover without VRRP.

**Cost.** At most 64 KiB for each holder during an outage. A holder that 0.4.0 started keeps the bug until it is replaced.

**Test.** `test_a_standby_that_took_over_without_its_switch_claims_nothing`.
