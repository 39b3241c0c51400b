// What a packet shows about the connection that it may belong to.
#pragma once

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include "switch/pipeline/context.h"

namespace epochwall::datapath {

// A set of orientations, by which end of a packet opened the connection.
using Orientations = uint8_t;
inline constexpr Orientations kSourceOpened = PacketHeader::kSourceMayOpen;
inline constexpr Orientations kDestinationOpened = PacketHeader::kDestinationMayOpen;

inline Orientations GetPossibleOrientations(const IpPacket& ip) {
  if (ip.tuple.IsIcmp()) return ip.tuple.ports.is_icmp_reply ? kDestinationOpened : kSourceOpened;
  return ip.IsSyn() ? kSourceOpened : kSourceOpened | kDestinationOpened;
}

// Without an entry, such a datagram opens a flow.
inline bool CanOpenFlow(const IpPacket& ip) {
  return ip.tuple.protocol != IPPROTO_TCP && !ip.is_icmp_error && !ip.tuple.ports.is_icmp_reply;
}

// Whether `tuple` is that of an ICMP reply which a rule for its own type may admit without a query, such as the answer
// to a query of an anycast address. Echo and timestamp replies match no rule.
inline bool MayBeUnsolicitedReply(const packet::Tuple& tuple) {
  if (!tuple.ports.is_icmp_reply) [[likely]]
    return false;
  const int query_type = tuple.ports.src_port >> 8;
  return tuple.source.family == IpFamily::kV6 ? query_type != ICMP6_ECHO_REQUEST
                                              : query_type != ICMP_ECHO && query_type != ICMP_TIMESTAMP;
}

// Whether `ip` is such a reply, or an error that quotes one.
inline bool HasAmbiguousIcmpFlow(const IpPacket& ip) {
  return ip.is_icmp_error ? MayBeUnsolicitedReply(ip.tuple.Reverse()) : MayBeUnsolicitedReply(ip.tuple);
}

// The ports of such a packet if the reply is a flow of its own. `ip` has its ICMP header.
inline packet::FlowPorts GetUnsolicitedPorts(const IpPacket& ip) {
  if (ip.is_icmp_error) return {ip.quoted_type_and_code, 0, true};
  return {0, packet::Load<uint16_t>(&ip.bytes[ip.payload_offset - packet::kIcmpHeaderSize])};
}

// False for nearly every packet that GetUnsolicitedPorts has not changed.
inline bool MayHaveUnsolicitedPorts(const IpPacket& ip) {
  const packet::FlowPorts& ports = ip.tuple.ports;
  return (ip.is_icmp_error ? ports.dst_port : ports.src_port) == 0 && ip.tuple.IsIcmp() &&
         ports.is_icmp_reply == ip.is_icmp_error;
}

// If `ip` has the ports of GetUnsolicitedPorts, returns the tuple that it would have in its query's flow.
inline std::optional<packet::Tuple> FindQueryTuple(const IpPacket& ip) {
  if (!MayHaveUnsolicitedPorts(ip)) return std::nullopt;
  packet::Tuple reply = ip.is_icmp_error ? ip.tuple.Reverse() : ip.tuple;
  reply.ports = packet::GetIcmpPorts(reply.source.family, reply.ports.dst_port, ip.icmp_identifier);
  if (!MayBeUnsolicitedReply(reply)) return std::nullopt;
  return ip.is_icmp_error ? reply.Reverse() : reply;
}

// Whether `ip` exceeds `mtu` and may not be fragmented.
inline bool IsTooBig(const IpPacket& ip, size_t mtu) {
  return ip.bytes.size() > mtu && (ip.tuple.source.family == IpFamily::kV6 ||
                                   (packet::Load<uint16_t>(&ip.bytes[6]) & packet::kIpv4DontFragment) != 0);
}

// Even with a connection, such a segment may create, answer or refuse a recorded SYN.
inline bool MayConcernSynEntry(const IpPacket& ip) { return (ip.tcp_flags & (packet::kTcpSyn | packet::kTcpRst)) != 0; }

inline void SetInferredFlow(const IpPacket& ip, PacketHeader& header) {
  // From the outside it is a delay, which the receiver needs after it has resolved a fragment.
  if (!header.Has(PacketHeader::kExternal)) header.entry_id = 0;
  header.inferred_ports = ip.GetInferredPorts();
  header.inferred_protocol = ip.tuple.protocol;
  header.flags |= PacketHeader::kHasInferredPorts | (ip.IsSyn() ? PacketHeader::kSynFragment : 0);
}

// The header carries the L4 fields that the sender has inferred, so a receiver keeps no fragment state.
inline void CopyFlowToHeader(const IpPacket& ip, PacketHeader& header) {
  if (ip.HasInferredPorts()) [[unlikely]]
    SetInferredFlow(ip, header);
}

// Whether the orientation in `header` is impossible for a query's flow. `ip` has an ambiguous flow.
inline bool HasUnsolicitedOrientation(const PacketHeader& header, const IpPacket& ip) {
  const bool is_from_initiator = header.Has(PacketHeader::kFromInitiator);
  if (!ip.is_icmp_error) return is_from_initiator || header.Has(PacketHeader::kSourceMayOpen);
  return header.Has(PacketHeader::kHasEntry) ? !is_from_initiator : header.Has(PacketHeader::kDestinationMayOpen);
}

inline bool ParseWithHeader(packet::ByteSpan bytes, const PacketHeader& header, IpPacket& ip) {
  if (!packet::ParseIpPacket(bytes, ip)) return false;
  if (header.Has(PacketHeader::kHasInferredPorts)) [[unlikely]] {
    ip.tuple.protocol = header.inferred_protocol;
    ip.SetInferredPorts(header.inferred_ports);
    if (header.Has(PacketHeader::kSynFragment)) ip.tcp_flags = packet::kTcpSyn;
  } else if (HasAmbiguousIcmpFlow(ip) && HasUnsolicitedOrientation(header, ip)) [[unlikely]] {
    ip.tuple.ports = GetUnsolicitedPorts(ip);
  }
  return true;
}

}  // namespace epochwall::datapath
