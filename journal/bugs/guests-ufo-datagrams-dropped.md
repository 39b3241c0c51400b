# A guest with UDP fragmentation offload lost every datagram above the MTU (partly open)

**Found by** an independent tester (a model).

**How it showed.** A datagram of 3,000 bytes, written as QEMU does for Linux before 4.14, was dropped as `malformed_packet`. A Linux bridge forwards it.

**Cause.** A packet socket cannot describe `SKB_GSO_UDP`. The read fails with `EINVAL`, and consumes the frame.

**Fix.** The device's ingress program clears the offload with `bpf_skb_change_tail`, and sends the frame through the device again. The switch then fragments it as any oversized IPv4 packet.

**Still open.** That helper refuses frames above about 16,000 bytes. An IPv6 datagram would arrive as an oversized packet, which the switch must refuse. The program needs Linux 6.6.
The socket also sees the original frame first, so a delivered datagram still counts as `malformed_packet`. QEMU's `host_ufo=off` avoids all four.

| Not built | Why |
| --- | --- |
| Let an `ifb` device fragment it. | It returns the fragments behind the packet sockets, into the machine's own stack. |
| Let a veth pair or the loopback device fragment it. | It would cover IPv6 and every size, but needs a shared device and a second program that outlive the holders. On the loopback device, guests would reach the machine whenever that program is missing. |
| Peek, and reread without `PACKET_VNET_HDR`. | Every frame costs two system calls, and other threads write through the same socket. |
| Reject the original in the socket's filter. | A socket filter cannot tell it from `UDP_SEGMENT`, whose frames could be reordered by a second pass. |

**Tests.** `test_an_ipv4_datagram_with_fragmentation_offload_arrives_once` and `test_segmentation_offload_still_gives_separate_datagrams`.
`test_any_datagram_with_fragmentation_offload_arrives` and `test_a_delivered_datagram_with_fragmentation_offload_is_no_drop` are expected to fail.
