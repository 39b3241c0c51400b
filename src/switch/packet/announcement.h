// The packets by which a VM tells its network that it now serves an address.
#pragma once

#include <vector>

#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

inline constexpr uint8_t kVrrpProtocol = 112;
inline constexpr uint8_t kNeighborAdvertisement = 136;

struct AddressAnnouncement {
  std::vector<IpAddress> addresses;
  bool is_withdrawal = false;  // A VRRP master resigns.
};

inline bool MayAnnounceAddresses(const Tuple& tuple) {
  return tuple.protocol == kVrrpProtocol ||
         (tuple.protocol == IPPROTO_ICMPV6 && tuple.ports.dst_port == kNeighborAdvertisement << 8);
}

// Reads a VRRP advertisement (RFC 3768, RFC 9568) or an unsolicited, overriding neighbor advertisement (RFC 4861).
// Any other packet has no addresses.
AddressAnnouncement ParseAddressAnnouncement(const IpPacket& packet);

}  // namespace epochwall::packet
