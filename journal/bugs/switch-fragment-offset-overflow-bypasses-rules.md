# An overflowing fragment offset carried a denied datagram past the rules

**Found by** an independent tester (a model).

**Symptom.** A sender with one allowed flow into a network with a smaller MTU, also from the outside, sent a later fragment whose end lay beyond 65,535.
The VM received a whole datagram at a port that no rule allows.

**Cause.** Splitting the fragment added each piece's offset to the 16-bit field that also holds MF and DF. The carry left offset 0 without MF, and the
piece kept the allowed flow's verdict.

**Fix.** `ParseIpPacket` rejects a fragment of either family that ends beyond 65,535. All three callers of `SplitIntoFragments` (a VM's oversized packet,
a router's hop and a gateway's delivery) split only parsed packets, and a piece never begins beyond its fragment's end, so no offset can overflow.

**Why the fuzzer missed it.** Its rules allowed everything, and its MTUs were equal. It now has servers behind a router with a smaller MTU, which accept one
UDP port, and it judges the delivered bytes again. Its corpus has this attack.

**Cost.** One comparison for each later fragment; none for other packets.

**Tests.** `RouterFragmentTest.OverflowingOffsetYieldsNoWholePacket`, `IpPacketTest.RejectsAFragmentThatEndsBeyondTheLargestDatagram`, and `vm_frame_fuzz`.
