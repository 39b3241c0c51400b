# The tunnel against RFC 8926

An earlier audit had only the passages that other projects quote. This reading is of the RFC's English text, sections 1 to 7, in the public
repository `tex2e/rfc-translater` (`data/8000/rfc8926-trans.json`), and of sections 4.1 to 4.3 of RFC 6040 from the same place. It covers `packet/tunnel.cc` and the
sockets in `switch/io`. Requirements on transit devices, NICs, multicast and an IPv6 underlay do not apply.

No wrong result was found. One MUST and four recommendations are not met; [docs/formats.md](../docs/formats.md#deviations-from-rfc-8926) states them.

| Section | Requirement | Result |
| --- | --- | --- |
| 2.2.1 | Only endpoints generate and terminate options (MUST) | Met. A port's previous host terminates the tunnel and encapsulates again. |
| 3.3 | One source port for a flow (SHOULD) | Met, except while the overflow socket is in use. |
| 3.3 | The source port is a hash of the inner headers (SHOULD) | **Not met.** |
| 3.3 | ICMP errors reach the right listener (SHOULD) | Met by the kernel: the source port is bound. |
| 3.3 | Port 6081, configurable; not reversed for replies (MUST NOT) | Met. A datagram goes to the peer's tunnel port, from the policy or the authenticated header. The UDP source is not even read. |
| 3.3, 4.3 | Generate the UDP checksum (SHOULD), and validate one that is not zero (MUST) | Met by the kernel; `SO_NO_CHECK` is not set. |
| 3.4 | Drop an unknown version (MUST) | Met. |
| 3.4 | Do not forward a control packet's payload (MUST NOT) | Met. The O bit must agree with the authenticated message flag. |
| 3.4 | A high-priority queue for control packets (RECOMMENDED) | **Not met.** |
| 3.4, 3.5 | Parse the options if C is set, drop an unknown critical one, and set C with a critical option (MUST) | Met. |
| 3.4, 3.5 | Reserved bits are sent as zero and ignored (MUST) | Met, for all 17. |
| 3.5 | Silently drop if the options' lengths differ from Opt Len (MUST) | Met: a counter, and no reply. |
| 3.5.1 | Drop if Opt Len exceeds the endpoint's capability (MUST) | Met. That includes an additional option that is not critical; 4.5.1 allows the restriction. |
| 3.5.1 | A fixed-length option is never redefined (MUST NOT) | Met: a new layout takes a new type. |
| 4.2 | Only congestion-controlled traffic, or a traffic-managed network (MUST) | The operator's duty, since tenants may send any UDP. No document said so; one now does. |
| 4.4.1 | Path MTU discovery (RECOMMENDED) | **Partly.** DF is set and the kernel learns the path's MTU, but it then fragments, and the VM is not told. |
| 4.4.1 | The MTU allows for the longest options (MUST) | Met, by a `static_assert`. |
| 4.4.2 | Follow RFC 6040 (MUST) | **Not met.** See below. |
| 4.4.2 | The pipe model for TTL, as in RFC 2003 (RECOMMENDED) | The outer TTL is independent, as required. **The inner one is not examined.** |
| 6.1 | Encrypt where the operator's risks call for it (SHOULD) | The operator's choice; the README says that the tunnel is not encrypted. |
| 6.2 | No Geneve packet reaches a tenant, and none from a tenant is interpreted (MUST NOT) | Met. The VM link has its own socket and parser. |
| 6.2, 6.3 | Filter between tenants; protect integrity; authenticate peers (SHOULD) | Met by the verdict and the tag. The key is the cluster's, so it proves membership and not which switch sent. |
| 7 | Option classes from `0xff00` are for experiments | `0xff45` is not registered. |

`RejectsEveryTruncationAndEveryFlippedBitThatIsNotReserved` already covered the receiver's rules one bit at a time. `RejectsAnAdditionalOption` adds the well-formed cases.

## ECN

The documents called the behaviour "RFC 6040's compatibility mode", as if that conformed. It does not: section 4.3 requires an ingress to implement the normal
mode, which copies the inner ECN field outwards, and section 4.2 requires the egress to combine the two fields.

What is sent is exactly the compatibility mode, and for an outer Not-ECT the egress table leaves the inner field as it is. So no congestion signal is lost between
switches: a router cannot mark such a packet, and drops it. The cost is a drop where a mark would do.

| Option | Outcome |
| --- | --- |
| Copy the field outwards | Not built. A released switch ignores the outer field, so during an upgrade marks would be erased, which is worse than today and which RFC 6040 forbids. It needs a capability for each peer. A GSO message also has one outer field, so runs would split by codepoint. |
| Only the egress table | Not built. It needs a control message on every receive, for a field that no switch sets. |
| **State the deviation** | Chosen at first. |

The normal mode was built once the tunnel header changed: released switches cannot exchange packets with new ones, so every peer propagates marks and no capability is needed.
ECN-capable packets have size classes of their own, so 90 interleaved packets leave in 3 messages. The receiver marks the inner packet before the pipeline sees it, so a held or
redirected packet keeps its mark. The control message's cost was not measured alone.
