// Explicit congestion notification through the tunnel, in RFC 6040's normal mode.
#pragma once

#include "switch/packet/checksum.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::packet {

// The low bits of IPv4's type of service and of IPv6's traffic class.
enum class Ecn : uint8_t { kNotEct, kEct1, kEct0, kCe };
inline constexpr uint8_t kEcnMask = 3;

inline Ecn GetEcn(const uint8_t* ip_header) {
  return static_cast<Ecn>((ip_header[0] >> 4 == 4 ? ip_header[1] : ip_header[1] >> 4) & kEcnMask);
}

// IPv4's checksum is updated incrementally (RFC 1624), so a wrong one stays wrong.
inline void SetEcn(uint8_t* ip_header, Ecn ecn) {
  const bool is_ipv4 = ip_header[0] >> 4 == 4;
  const int shift = is_ipv4 ? 0 : 4;
  const auto old_word = Load<uint16_t>(ip_header);
  const auto new_word = static_cast<uint16_t>((old_word & ~(kEcnMask << shift)) | static_cast<int>(ecn) << shift);
  Store<uint16_t>(ip_header, new_word);
  if (!is_ipv4) return;
  uint8_t* const checksum = ip_header + 10;
  Store<uint16_t>(checksum, ~FoldChecksum((Load<uint16_t>(checksum) ^ 0xffffU) + (old_word ^ 0xffffU) + new_word));
}

// Encapsulation copies the inner field. Peer messages are not ECN-capable.
inline Ecn GetOuterEcn(ByteSpan datagram) {
  if (!HasInnerPacket(datagram)) return Ecn::kNotEct;
  return HasPreviousFormat(datagram) ? GetEcn(&datagram[kPacketHeaderSize])
                                     : static_cast<Ecn>(datagram[kPayloadSizeOffset] >> 6);
}

// The inner field after decapsulation, as in the RFC's figure 4. Without a result, the packet must be dropped.
inline std::optional<Ecn> CombineEcn(Ecn inner, Ecn outer) {
  if (inner == Ecn::kNotEct) return outer == Ecn::kCe ? std::nullopt : std::optional(inner);
  return outer == Ecn::kCe || (outer == Ecn::kEct1 && inner == Ecn::kEct0) ? outer : inner;
}

}  // namespace epochwall::packet
