# Frames that a NAT rule delivered counted as drops

**Found by.** The developer (a model), as a remainder of [an earlier fix](guests-bound-socket-gets-nothing.md).

**Symptom.** With a NAT rule for a port's `udp_address`, frames arrived, but `drops`, `trace` and `status` said `no_device`.

**Cause.** The `sock_diag` lookup does not follow NAT rules.

**Fix.** If no socket is bound to the address, the switch asks the kernel for its translation, and looks that up. It sends an
empty probe with a transmit timestamp, which returns the headers after NAT. The probe's Record Route option overflows, so
the receiving IP layer discards it, as RFC 791 requires. A translation to any but a loopback address counts as delivered.

While frames are sent, the probe has their 5-tuple, and so their translation. Its socket binds the link's port on a random loopback address, and sets the source
address with `IP_PKTINFO`. `trace` and `status` instead send one probe with the link's address and one with its port.

**Cost.** For an address without a socket, one probe a second for each worker while frames arrive. Each adds to `IpInHdrErrors`.

**Not chosen,** by reasoning alone.

| Evidence | Why not |
| --- | --- |
| The ICMP error for a frame | On the link's sockets it would fail other tenants' sends ([peer-counters.md](../peer-counters.md)). |
| The ICMP error for an ordinary probe | The probe would reach a hypervisor behind NAT. |
| A timestamp on a frame | All workers share that socket's error queue, and `trace` could not tell before the first frame. |
| A probe socket on the link's own address | It would join the `SO_REUSEPORT` group, and could take frames. |
| Connection tracking | It needs `CAP_NET_ADMIN`. |

**Still open.** `trace` and `status` miss a rule that matches both the source address and the source port. Only the frames' own 5-tuple finds it, and
connection tracking would keep that probe's result. A rule that the operator adds after the trace would then not apply to the frames, which is worse.

With `net.core.tstamp_allow_data=0`, the kernel returns the probe's headers only to a process with `CAP_NET_RAW`. The frames then still arrive, and count as before.
The table has the other evidence, and that capability would let the switch read all of its host's traffic. Counting every frame as delivered there would hide closed sockets,
which are the common case. With a switch that runs as root, the setting did not reproduce the fault.

**Test.** `test_a_frame_that_a_nat_rule_delivers_is_no_drop`, `test_a_frame_that_a_source_port_nat_rule_delivers_is_no_drop` and
`test_a_nat_rule_that_is_added_after_a_trace_delivers`. `test_trace_follows_a_nat_rule_for_the_source_address_and_port` is expected to fail.

**A regression,** which another tester (a model) found. With a VM link on `0.0.0.0`, the probe could not bind the link's port, so every such frame counted again.
It then uses any port: `test_a_frame_that_nat_delivers_from_a_wildcard_link_is_no_drop`. A rule that matches such a link's source port is still missed.
