# A guest's unicast UDP to the ports of DHCP was dropped

**Found by** an independent tester (a model).

**How it showed.** A reply to an outside peer with the source port 67 counted as `malformed_packet`, and a DHCPINFORM to another server as `forged_frame`. No datagram reached a guest's port 68 or 546.

**Cause.** The destination port alone made a datagram a DHCP request or reply.

**Fix.** A unicast request is the switch's only if it is sent to the switch's server address. A datagram to a client's port is a reply only if it comes from the server's port, has a reply's message type, or is a fragment.

**Tests.** `test_other_datagrams_may_use_the_ports_of_dhcp` and `test_a_unicast_renewal_is_answered`.
