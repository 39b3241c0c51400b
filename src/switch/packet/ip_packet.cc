#include "switch/packet/ip_packet.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <utility>

#include "common/ip_protocol.h"

namespace epochwall::packet {
namespace {

constexpr int kMaxExtensionHeaders = 8;
// In a fragment's share of its datagram. It bounds what the first fragments of others can make FragmentTracker refuse.
constexpr size_t kMaxFragmentHeaderEnd = 128;
// RFC 792 guarantees only this much of the quoted packet's L4 header.
constexpr size_t kQuotedTransportSize = 8;

// Offsets into the packet. `transport` is 0 for a malformed one.
struct Layout {
  size_t fragmentable = 0;
  size_t transport = 0;
};

IpAddress LoadIpv6Address(const uint8_t* source) {
  return {IpFamily::kV6, Load<uint64_t>(source), Load<uint64_t>(source + 8)};
}

void SetFragment(IpPacket& packet, uint32_t id, uint16_t offset, bool has_more) {
  if (offset == 0 && !has_more) return;
  packet.fragment = offset == 0 ? FragmentKind::kFirst : FragmentKind::kLater;
  packet.has_more_fragments = has_more;
  packet.fragment_id = id;
  packet.fragment_offset = offset;
}

// With a source route, the destination address is not the packet's final destination.
bool AreIpv4OptionsAcceptable(ByteSpan options) {
  while (!options.empty() && options[0] != IPOPT_END) {
    if (options[0] == IPOPT_LSRR || options[0] == IPOPT_SSRR) return false;
    size_t size = 1;
    if (options[0] != IPOPT_NOP) {
      if (options.size() < 2 || options[1] < 2 || options[1] > options.size()) return false;
      size = options[1];
    }
    options = options.subspan(size);
  }
  return true;
}

[[gnu::always_inline]] inline Layout ParseIpv4Header(ByteSpan bytes, IpPacket& packet) {
  const size_t header_size = (bytes[0] & 0xf) * 4;
  if (header_size != kIpv4HeaderSize) [[unlikely]] {
    if (header_size < kIpv4HeaderSize || header_size > bytes.size()) return {};
    if (!AreIpv4OptionsAcceptable(bytes.first(header_size).subspan(kIpv4HeaderSize))) return {};
  }
  packet.tuple.source = IpAddress::FromV4(Load<uint32_t>(&bytes[12]));
  packet.tuple.destination = IpAddress::FromV4(Load<uint32_t>(&bytes[16]));
  packet.tuple.protocol = bytes[9];
  const uint16_t field = Load<uint16_t>(&bytes[6]);
  SetFragment(packet, Load<uint16_t>(&bytes[4]), static_cast<uint16_t>(field << 3), field & kIpv4MoreFragments);
  return {header_size, header_size};
}

Layout ParseIpv6Header(ByteSpan bytes, IpPacket& packet) {
  if (bytes.size() < kIpv6HeaderSize) return {};
  packet.tuple.source = LoadIpv6Address(&bytes[8]);
  packet.tuple.destination = LoadIpv6Address(&bytes[24]);
  uint8_t type = bytes[6];
  Layout layout{0, kIpv6HeaderSize};
  for (int count = 0; IsExtensionHeader(type) && packet.fragment != FragmentKind::kLater; ++count) {
    const ByteSpan header = bytes.subspan(layout.transport);
    if (count == kMaxExtensionHeaders || header.size() < 8) return {};
    const size_t size = type == IPPROTO_FRAGMENT ? 8 : (header[1] + 1) * 8;
    const bool has_segments_left = type == IPPROTO_ROUTING && header[3] != 0;
    if (size > header.size() || has_segments_left) return {};
    layout.transport += size;
    if (type == IPPROTO_FRAGMENT) {
      if (layout.fragmentable != 0) return {};
      layout.fragmentable = layout.transport;
      const uint16_t field = Load<uint16_t>(&header[2]);
      SetFragment(packet, Load<uint32_t>(&header[4]), field & ~7, field & 1);
    }
    type = header[0];
  }
  packet.tuple.protocol = type;
  return layout;
}

[[gnu::always_inline]] inline Layout ParseNetworkHeader(ByteSpan bytes, IpPacket& packet) {
  if (bytes.size() < kIpv4HeaderSize) return {};
  if (bytes[0] >> 4 == 4) return ParseIpv4Header(bytes, packet);
  return bytes[0] >> 4 == 6 ? ParseIpv6Header(bytes, packet) : Layout{};
}

bool IsIcmpError(IpFamily family, uint8_t type) {
  if (family == IpFamily::kV6) return (type & ICMP6_INFOMSG_MASK) == 0;
  return type == ICMP_DEST_UNREACH || type == ICMP_TIME_EXCEEDED || type == ICMP_PARAMETERPROB;
}

// Whether `tuple` has the ports of a reply's own type.
bool HasReplyType(const Tuple& tuple) {
  return tuple.IsIcmp() && !tuple.ports.is_icmp_reply &&
         GetIcmpPorts(tuple.source.family, tuple.ports.dst_port, 0).is_icmp_reply;
}

// Returns false if `transport` is too short to hold the ports.
[[gnu::always_inline]] inline bool ParsePorts(ByteSpan transport, Tuple& tuple) {
  const bool has_ports = HasPorts(tuple.protocol);
  if (!has_ports && !tuple.IsIcmp()) return true;
  if (transport.size() < kQuotedTransportSize) return false;
  tuple.ports = has_ports
                    ? FlowPorts{Load<uint16_t>(&transport[0]), Load<uint16_t>(&transport[2])}
                    : GetIcmpPorts(tuple.source.family, Load<uint16_t>(&transport[0]), Load<uint16_t>(&transport[4]));
  return true;
}

bool ParseIcmpError(ByteSpan quote, IpPacket& packet) {
  IpPacket quoted;
  const size_t offset = ParseNetworkHeader(quote, quoted).transport;
  if (offset == 0 || packet.fragment != FragmentKind::kNone || quoted.fragment == FragmentKind::kLater) return false;
  if (!ParsePorts(quote.subspan(offset), quoted.tuple) || quoted.tuple.source != packet.tuple.destination) return false;
  packet.tuple = quoted.tuple.Reverse();
  packet.is_icmp_error = true;
  if (quoted.tuple.IsIcmp()) {
    packet.quoted_type_and_code = Load<uint16_t>(&quote[offset]);
    packet.icmp_identifier = Load<uint16_t>(&quote[offset + 4]);
  }
  if (quoted.tuple.protocol == IPPROTO_TCP) {
    // Like the tuple, the numbers are those of a reply. They select among the owners of a shared address.
    packet.tcp_acknowledgement = Load<uint32_t>(&quote[offset + 4]);
    if (quote.size() >= offset + 12) packet.tcp_sequence = Load<uint32_t>(&quote[offset + 8]);
  }
  return true;
}

}  // namespace

FlowPorts GetIcmpPorts(IpFamily family, uint16_t type_and_code, uint16_t identifier) {
  struct Query {
    IpFamily family;
    uint8_t request;
    uint8_t reply;
    bool has_status_code = false;  // The reply's code is not the request's.
  };
  static constexpr Query kQueries[] = {
      {IpFamily::kV4, ICMP_ECHO, ICMP_ECHOREPLY},
      {IpFamily::kV6, ICMP6_ECHO_REQUEST, ICMP6_ECHO_REPLY},
      {IpFamily::kV4, ICMP_TIMESTAMP, ICMP_TIMESTAMPREPLY},
      {IpFamily::kV4, ICMP_INFO_REQUEST, ICMP_INFO_REPLY},
      {IpFamily::kV4, ICMP_ADDRESS, ICMP_ADDRESSREPLY},
      {IpFamily::kV4, 37, 38},        // Domain name.
      {IpFamily::kV4, 42, 43, true},  // Extended echo.
      {IpFamily::kV6, kNodeInformationQuery, 140, true},
      {IpFamily::kV6, 144, 145},        // Home agent address discovery.
      {IpFamily::kV6, 160, 161, true},  // Extended echo.
  };
  const int type = type_and_code >> 8;
  for (const Query& query : kQueries) {
    if (query.family != family) continue;
    const uint8_t code = type == query.reply && query.has_status_code ? 0 : type_and_code & 0xff;
    const auto service = static_cast<uint16_t>(query.request << 8 | code);
    if (type == query.request) return {identifier, service, false};
    if (type == query.reply) return {service, identifier, true};
  }
  return {0, type_and_code, false};
}

FlowPorts IpPacket::GetInferredPorts() const {
  FlowPorts ports = tuple.ports;
  if (ports.src_port == 0 && HasReplyType(tuple)) ports.src_port = icmp_identifier;
  return ports;
}

void IpPacket::SetInferredPorts(FlowPorts ports) {
  tuple.ports = ports;
  if (HasReplyType(tuple)) icmp_identifier = std::exchange(tuple.ports.src_port, 0);
}

bool ParseIpPacket(ByteSpan bytes, IpPacket& packet) {
  packet = {};
  packet.bytes = bytes = bytes.first(GetIpPacketSize(bytes));
  const Layout layout = ParseNetworkHeader(bytes, packet);
  if (layout.transport == 0) return false;
  if (packet.fragment != FragmentKind::kNone) [[unlikely]] {
    packet.fragment_size = bytes.size() - layout.fragmentable;
    // Splitting a fragment that ends beyond any datagram would overflow its pieces' offsets into the flags.
    if (packet.fragment == FragmentKind::kLater) return packet.fragment_offset + packet.fragment_size <= UINT16_MAX;
  }

  const ByteSpan transport = bytes.subspan(layout.transport);
  if (!ParsePorts(transport, packet.tuple)) return false;
  size_t header_size = 0;
  if (packet.tuple.protocol == IPPROTO_TCP) {
    if (transport.size() < kTcpHeaderSize) return false;
    header_size = (transport[12] >> 4) * 4;
    if (header_size < kTcpHeaderSize || header_size > transport.size()) return false;
    packet.tcp_sequence = Load<uint32_t>(&transport[4]);
    packet.tcp_acknowledgement = Load<uint32_t>(&transport[8]);
    packet.tcp_flags = transport[13];
  } else if (HasPorts(packet.tuple.protocol)) {
    header_size = kUdpHeaderSize;
  } else if (packet.tuple.IsIcmp()) {
    header_size = kIcmpHeaderSize;
    packet.icmp_identifier = Load<uint16_t>(&transport[4]);
    const bool is_error = IsIcmpError(packet.tuple.source.family, transport[0]);
    if (is_error && !ParseIcmpError(transport.subspan(kIcmpHeaderSize), packet)) return false;
  }
  packet.payload_offset = layout.transport + header_size;
  if (packet.fragment != FragmentKind::kFirst) [[likely]]
    return true;
  packet.fragment_offset = packet.payload_offset - layout.fragmentable;
  return packet.fragment_offset <= kMaxFragmentHeaderEnd;
}

IpAddress GetSourceAddress(const IpPacket& packet) {
  if (packet.tuple.source.family == IpFamily::kV6) return LoadIpv6Address(&packet.bytes[8]);
  return IpAddress::FromV4(Load<uint32_t>(&packet.bytes[12]));
}

}  // namespace epochwall::packet
