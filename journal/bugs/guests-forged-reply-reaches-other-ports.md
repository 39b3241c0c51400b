# A guest's DHCP replies and ICMP redirects reached TUN and VM-link ports

**Found by** an independent tester (a model), as a lead.

**How it showed.** Unicast DHCP replies, ICMPv4 redirects and ICMPv4 router advertisements were delivered, although the manual calls them `forged_frame`.

**Cause.** Only an Ethernet receiver's switch checked for them.

**Fix.** An Ethernet sender's switch checks too. That adds a few comparisons for each frame that is not TCP; it was not timed.

**Tests.** `test_a_guest_cannot_configure_another_kind_of_port`.
