// Bounds-checked parsing of inner packets. IPv4 and IPv6 differ only in the network header; the rest is shared.
#pragma once

#include <cstdint>
#include <optional>

#include "common/ids.h"
#include "common/ip_address.h"
#include "common/mac_address.h"
#include "switch/packet/bytes.h"

namespace epochwall::packet {

// The largest inner packet. With the tunnel's headers it fits a 1,500-byte underlay.
inline constexpr size_t kOverlayMtu = 1400;
// A VM-link frame is the big-endian port number, one IP packet and optional padding.
inline constexpr size_t kVmLinkHeaderSize = 8;

inline constexpr size_t kIpv4HeaderSize = 20;
inline constexpr size_t kIpv6HeaderSize = 40;
inline constexpr size_t kTcpHeaderSize = 20;
inline constexpr size_t kUdpHeaderSize = 8;
inline constexpr size_t kIcmpHeaderSize = 8;
inline constexpr uint16_t kIpv4DontFragment = 0x4000;
inline constexpr uint16_t kIpv4MoreFragments = 0x2000;

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpPsh = 0x08;
inline constexpr uint8_t kTcpAck = 0x10;

// What stands for the L4 ports in a connection's key. A reply swaps the two, for every protocol:
//   TCP, UDP, UDP-Lite, SCTP, DCCP   the L4 ports
//   ICMP request                     the identifier (0 if the type has none), then type * 256 + code
//   ICMP reply                       those of the request, swapped
//   other protocols                  0 and 0
struct FlowPorts {
  uint16_t src_port = 0;
  uint16_t dst_port = 0;
  bool is_icmp_reply = false;

  bool operator==(const FlowPorts&) const = default;
};

struct Tuple {
  IpAddress source;
  IpAddress destination;
  uint8_t protocol = 0;
  FlowPorts ports;

  bool IsIcmp() const { return protocol == (source.family == IpFamily::kV4 ? uint8_t{IPPROTO_ICMP} : uint8_t{58}); }
  // The tuple of a packet in the opposite direction.
  Tuple Reverse() const {
    return {destination, source, protocol, {ports.dst_port, ports.src_port, IsIcmp() && !ports.is_icmp_reply}};
  }
  bool operator==(const Tuple&) const = default;
};

// RFC 4620. A reply does not show its query's code, and is parsed as if that were 0.
inline constexpr uint8_t kNodeInformationQuery = 139;
inline constexpr uint8_t kNodeInformationCodeCount = 3;

enum class FragmentKind : uint8_t { kNone, kFirst, kLater };

struct IpPacket {
  bool IsSyn() const { return (tcp_flags & (kTcpSyn | kTcpAck | kTcpRst)) == kTcpSyn; }
  bool IsSynAck() const { return (tcp_flags & (kTcpSyn | kTcpAck | kTcpRst)) == (kTcpSyn | kTcpAck); }
  // Or an error that quotes one.
  bool IsNodeInformationReply() const {
    const FlowPorts& ports = tuple.ports;
    return ports.is_icmp_reply != is_icmp_error && tuple.IsIcmp() &&
           (is_icmp_error ? ports.dst_port : ports.src_port) >> 8 == kNodeInformationQuery;
  }
  // The packet alone does not show `tuple.ports`.
  bool HasInferredPorts() const { return fragment == FragmentKind::kLater || IsNodeInformationReply(); }
  // The ports that stand for this packet's if they are inferred. An ICMP reply that is a flow of its own has no
  // identifier in `tuple`, so they include it.
  FlowPorts GetInferredPorts() const;
  // The inverse. `tuple.protocol` is set.
  void SetInferredPorts(FlowPorts ports);
  size_t GetPayloadSize() const { return bytes.size() - payload_offset; }

  ByteSpan bytes;  // Without padding.
  // An ICMP error has the tuple of a reply to the packet that it quotes. A later fragment has no `ports`.
  Tuple tuple;
  bool is_icmp_error = false;
  FragmentKind fragment = FragmentKind::kNone;
  bool has_more_fragments = false;
  uint8_t tcp_flags = 0;
  uint16_t payload_offset = 0;        // Where the L4 header ends, in `bytes`.
  uint16_t quoted_type_and_code = 0;  // Of the ICMP packet that an error quotes.
  uint16_t icmp_identifier = 0;       // Of this ICMP packet, or of the quoted one.
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgement = 0;
  uint32_t fragment_id = 0;
  // In the datagram's fragmentable part: where a later fragment starts, or where a first fragment's headers end.
  uint16_t fragment_offset = 0;
  uint16_t fragment_size = 0;  // A fragment's share of that part.
  MacAddress next_hop{};       // The destination in the packet's Ethernet header, or 0 without one.
};

// The length that the IP header states, or 0 if `bytes` does not start with a whole IPv4 or IPv6 packet.
inline size_t GetIpPacketSize(ByteSpan bytes) {
  if (bytes.size() < kIpv4HeaderSize) return 0;
  const int version = bytes[0] >> 4;
  size_t size = 0;
  if (version == 4) size = Load<uint16_t>(&bytes[2]);
  if (version == 6) size = Load<uint16_t>(&bytes[4]) + kIpv6HeaderSize;
  return size >= kIpv4HeaderSize && size <= bytes.size() ? size : 0;
}

// Overwrites `packet`. Returns false for a truncated or inconsistent packet, one that is source-routed, a first
// fragment without its whole L4 header, and an ICMP error that is not addressed to the sender of what it quotes.
// Checksums are left to the receiving VM.
bool ParseIpPacket(ByteSpan bytes, IpPacket& packet);

inline std::optional<IpPacket> ParseIpPacket(ByteSpan bytes) {
  IpPacket packet;
  return ParseIpPacket(bytes, packet) ? std::optional(packet) : std::nullopt;
}

FlowPorts GetIcmpPorts(IpFamily family, uint16_t type_and_code, uint16_t identifier);

// The network header's source address, which for an ICMP error may differ from `packet.tuple.source`.
IpAddress GetSourceAddress(const IpPacket& packet);

}  // namespace epochwall::packet
