// The TTL of IPv4 and the hop limit of IPv6, in a packet that ParseIpPacket has accepted.
#pragma once

#include "switch/packet/checksum.h"

namespace epochwall::packet {

inline constexpr uint8_t kDefaultHopLimit = 64;

inline size_t GetHopLimitOffset(const uint8_t* ip_packet) { return ip_packet[0] >> 4 == 4 ? 8 : 7; }
inline uint8_t GetHopLimit(const uint8_t* ip_packet) { return ip_packet[GetHopLimitOffset(ip_packet)]; }

// Corrects the checksum at `checksum` after one 16-bit word has changed (RFC 1624). A wrong checksum stays wrong.
inline void AdjustChecksum(uint8_t* checksum, uint16_t old_word, uint16_t new_word) {
  const uint32_t sum = (Load<uint16_t>(checksum) ^ 0xffff) + (old_word ^ 0xffff) + new_word;
  Store<uint16_t>(checksum, ~FoldChecksum(sum));
}

inline void SetHopLimit(uint8_t* ip_packet, uint8_t hop_limit) {
  constexpr size_t kIpv4ChecksumOffset = 10;
  uint8_t& field = ip_packet[GetHopLimitOffset(ip_packet)];
  if (ip_packet[0] >> 4 == 4) AdjustChecksum(&ip_packet[kIpv4ChecksumOffset], field << 8, hop_limit << 8);
  field = hop_limit;
}

}  // namespace epochwall::packet
