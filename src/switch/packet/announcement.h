// The packets by which a VM tells its network that it now serves an address.
#pragma once

#include <vector>

#include "common/clock.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

inline constexpr uint8_t kVrrpProtocol = 112;
inline constexpr uint8_t kNeighborAdvertisement = 136;
// As many as a standby misses before it takes over.
inline constexpr int kVrrpExpiryIntervalCount = 3;

struct AddressAnnouncement {
  std::vector<IpAddress> addresses;
  bool is_withdrawal = false;  // A VRRP master resigns.
  std::optional<Duration> vrrp_interval;
  std::optional<uint32_t> probe_nonce;  // Set if the packet answers the switch's probe.
  bool is_denial = false;  // The VM tries to reach the address through the network, so it does not have it.
};

// A probe asks a VM whether it has an address. Its source ends in a nonce, so the answer's destination does too.
inline constexpr uint64_t kProbeSourcePrefix = 0x0e46'0000'0000;

constexpr IpAddress MakeProbeSource(uint32_t nonce) {
  return {IpFamily::kV6, 0xfe80'0000'0000'0000, kProbeSourcePrefix | nonce};
}

inline bool MayAnnounceAddresses(const Tuple& tuple) {
  return tuple.protocol == kVrrpProtocol ||
         (tuple.protocol == IPPROTO_ICMPV6 && tuple.ports.dst_port == kNeighborAdvertisement << 8);
}

// Reads a VRRP advertisement (RFC 3768, RFC 9568), or a neighbor advertisement (RFC 4861) that is unsolicited and
// overriding or answers a probe. Any other packet has no addresses.
AddressAnnouncement ParseAddressAnnouncement(const IpPacket& packet);

// An echo request from `address`, whose reply leaves the VM at `destination` only if that does not have `address`.
Bytes BuildEchoProbe(const IpAddress& address, const IpAddress& destination, uint32_t nonce);
// Reads that reply. Any other packet has no addresses.
AddressAnnouncement ParseEchoProbeReply(const IpPacket& packet);

}  // namespace epochwall::packet
