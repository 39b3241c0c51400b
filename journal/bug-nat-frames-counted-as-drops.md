# Frames that a NAT rule delivered counted as drops

**Found by.** The developer (a model), as a remainder of [an earlier fix](bug-guests-bound-socket-gets-nothing.md).

**Symptom.** With a NAT rule for a port's `udp_address`, frames arrived, but `drops`, `trace` and `status` said `no_device`.

**Cause.** The `sock_diag` lookup does not follow NAT rules.

**Fix.** If no socket is bound to the address, the switch asks the kernel for its translation, and looks that up. It sends an
empty probe with a transmit timestamp, which returns the headers after NAT. The probe's Record Route option overflows, so
the receiving IP layer discards it, as RFC 791 requires. A translation to any but a loopback address counts as delivered.

**Cost.** For an address without a socket, one probe a second for each worker while frames arrive. Each adds to `IpInHdrErrors`.

**Not chosen,** by reasoning alone.

| Evidence | Why not |
| --- | --- |
| The ICMP error for a frame | On the link's sockets it would fail other tenants' sends ([peer-counters.md](peer-counters.md)). |
| The ICMP error for an ordinary probe | The probe would reach a hypervisor behind NAT. |
| A timestamp on a frame | All workers share that socket's error queue, and `trace` could not tell before the first frame. |
| Connection tracking | It needs `CAP_NET_ADMIN`. |

**Limit.** The probe has its own source port, so it misses a rule that matches the link's. It also needs the default
`net.core.tstamp_allow_data=1`. The frames then still arrive, and count as before.

**Test.** `test_a_frame_that_a_nat_rule_delivers_is_no_drop`.
`test_a_frame_that_a_source_port_nat_rule_delivers_is_no_drop` is expected to fail. With a switch that runs as root,
`tstamp_allow_data=0` did not reproduce the limit.
