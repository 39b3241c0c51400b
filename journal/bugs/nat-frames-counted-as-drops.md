# Frames that a NAT rule delivered counted as drops

**Found by.** The developer (a model), as a remainder of [an earlier fix](guests-bound-socket-gets-nothing.md).

**Symptom.** With a NAT rule for a port's `udp_address`, frames arrived, but `drops`, `trace` and `status` said `no_device`.

**Cause.** The `sock_diag` lookup does not follow NAT rules.

**Fix.** If no socket is bound to the address, the switch asks the kernel for its translation, and looks that up. It sends an
empty probe with a transmit timestamp, which returns the headers after NAT. The probe's Record Route option overflows, so
the receiving IP layer discards it, as RFC 791 requires. A translation to any but a loopback address counts as delivered.

While frames are sent, the probe has their 5-tuple, and so their translation. Its socket binds the link's port on a random loopback address, and sets the source
address with `IP_PKTINFO`. `trace` sends no probe.

**Cost.** For an address without a socket, one probe a second for each worker while frames arrive. Each adds to `IpInHdrErrors`.

**Not chosen,** by reasoning alone.

| Evidence | Why not |
| --- | --- |
| The ICMP error for a frame | On the link's sockets it would fail other tenants' sends ([peer-counters.md](../peer-counters.md)). |
| The ICMP error for an ordinary probe | The probe would reach a hypervisor behind NAT. |
| A timestamp on a frame | All workers share that socket's error queue, and `trace` could not tell before the first frame. |
| A probe socket on the link's own address | It would join the `SO_REUSEPORT` group, and could take frames. |
| Connection tracking | It needs `CAP_NET_ADMIN`. |

**The first fix guessed.** `trace` and `status` sent one probe with the link's address and one with its port, and so missed a rule that matches both. Only the
frames' own 5-tuple finds it, and connection tracking would keep that probe's result: a rule that the operator adds after the trace would not apply to the frames.
A link on `0.0.0.0` has its port on every address, so its probe used another port, and missed a rule for the source port. And with `net.core.tstamp_allow_data=0`
the kernel returns the headers only to a process with `CAP_NET_RAW`; no answer was taken for "no rule".

**Second fix.** The predicting probes and the other port are deleted. A frame counts as `no_device` only if a probe with its own 5-tuple returned, and no socket
receives at the translated address. Otherwise it counts as sent. `trace` says that delivery is unknown whenever no socket is bound to `udp_address`, and `status`
goes by the counted frames. The price: with a wildcard link or without timestamp data, only `trace` hints at a closed socket.

| Also not chosen | Why not |
| --- | --- |
| No probe at all: every unbound address is unknown | `drops` and `status` would never show a closed socket, which is far more common than NAT. |
| "Closed" only while `nf_conntrack_count` is 0 | The same on any host with a stateful firewall, and wrong for stateless NAT. |

**Test.** `tests/e2e/datapath/test_vm_link_sockets.py`. The cases for the source address and port, for a wildcard link's port and for timestamp data fail with 0.3.0.
