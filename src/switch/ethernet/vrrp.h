// Carries multicast VRRP advertisements to the other owners of their addresses, without flooding.
//
// Each gets the advertisement inside a unicast packet of the same protocol, which is judged and tracked like any other.
// Its switch delivers the inner packet. A VRRP message starts with its version, 2 or 3, and so is never taken for one.
#pragma once

#include "switch/ethernet/link.h"

namespace epochwall::ethernet {

bool IsMulticastVrrp(const IpPacket& ip);
// One packet for each port concerned. Returns none if the guest does not own the advertisement's source.
std::vector<Bytes> EncapsulateVrrp(const Link& link, const IpPacket& advertisement);
// The advertisement inside `ip`, if it is such a packet.
std::optional<IpPacket> DecapsulateVrrp(const IpPacket& ip);

}  // namespace epochwall::ethernet
