// Rewrites one end of an IPv4 packet's tuple in place. Checksums are adjusted and not computed (RFC 1624), so a wrong
// one stays wrong.
#pragma once

#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

struct Translation {
  enum class End : uint8_t { kSource, kDestination };

  End end = End::kSource;
  IpAddress address;
  // Replaces the end's TCP or UDP port, or an ICMP query's identifier.
  std::optional<uint16_t> l4_port;
  // Replaces the packet's own IPv4 ID, and not that of a quote.
  std::optional<uint16_t> ipv4_id;
};

uint16_t GetIpv4Id(ByteSpan ipv4_packet);
// Whether the packet is no fragment and cannot become one, so that its ID has no meaning (RFC 6864).
bool IsAtomicDatagram(ByteSpan ipv4_packet);

// Whether Translation::l4_port applies to a connection that begins with `tuple`.
bool HasTranslatablePort(const Tuple& tuple);

// `bytes` has the contents of `packet.bytes`. An ICMP error's quote is translated too, at its opposite end. `is_burst`
// if the TCP checksum field has only the pseudo-header's sum (tcp_burst.h).
void TranslatePacket(const Translation& translation, const IpPacket& packet, std::span<uint8_t> bytes,
                     bool is_burst = false);

}  // namespace epochwall::packet
