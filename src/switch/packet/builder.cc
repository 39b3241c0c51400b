#include "switch/packet/builder.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <algorithm>
#include <array>

#include "switch/packet/checksum.h"
#include "switch/packet/hop_limit.h"

namespace epochwall::packet {
namespace {

constexpr size_t kIpv6FragmentHeaderSize = 8;
// Keeps an error within the 576 bytes that every IPv4 host accepts.
constexpr size_t kMaxQuoteSize = 548;

uint64_t SumAddress(const IpAddress& address) {
  return (address.high >> 32) + (address.high & 0xffffffff) + (address.low >> 32) + (address.low & 0xffffffff);
}

size_t GetIpv4HeaderSize(ByteSpan ip_packet) { return (ip_packet[0] & 0xf) * 4; }

void SetIpv4SizeAndChecksum(Bytes& ip_packet) {
  Store<uint16_t>(&ip_packet[2], ip_packet.size());
  Store<uint16_t>(&ip_packet[10], 0);
  Store<uint16_t>(&ip_packet[10], ComputeChecksum(ByteSpan(ip_packet).first(GetIpv4HeaderSize(ip_packet))));
}

ByteSpan GetQuote(ByteSpan cause) { return cause.first(std::min(cause.size(), kMaxQuoteSize)); }

Bytes Concatenate(ByteSpan first, ByteSpan second) {
  Bytes result(first.size() + second.size());
  std::ranges::copy(second, std::ranges::copy(first, result.begin()).out);
  return result;
}

Bytes BuildIpv4Fragment(ByteSpan header, ByteSpan piece, size_t offset, bool has_more, uint32_t id) {
  Bytes fragment = Concatenate(header, piece);
  const uint16_t original = Load<uint16_t>(&header[6]) & ~kIpv4DontFragment;
  Store<uint16_t>(&fragment[4], id);
  Store<uint16_t>(&fragment[6], (original + offset / 8) | (has_more ? kIpv4MoreFragments : 0));
  SetIpv4SizeAndChecksum(fragment);
  return fragment;
}

Bytes BuildIpv6Fragment(ByteSpan header, ByteSpan piece, size_t offset, bool has_more, uint32_t id) {
  std::array<uint8_t, kIpv6FragmentHeaderSize> extension{header[6]};
  Store<uint16_t>(&extension[2], offset | (has_more ? 1 : 0));
  Store<uint32_t>(&extension[4], id);
  Bytes fragment = Concatenate(Concatenate(header, extension), piece);
  Store<uint16_t>(&fragment[4], fragment.size() - kIpv6HeaderSize);
  fragment[6] = IPPROTO_FRAGMENT;
  return fragment;
}

}  // namespace

Bytes PacketBuilder::BuildIp(uint8_t protocol, ByteSpan payload) const {
  if (IsIpv4()) {
    std::array<uint8_t, kIpv4HeaderSize> header{0x45};
    Store<uint16_t>(&header[6], kIpv4DontFragment);
    header[8] = kDefaultHopLimit;
    header[9] = protocol;
    Store<uint32_t>(&header[12], source_.low);
    Store<uint32_t>(&header[16], destination_.low);
    Bytes result = Concatenate(header, payload);
    SetIpv4SizeAndChecksum(result);
    return result;
  }
  std::array<uint8_t, kIpv6HeaderSize> header{0x60};
  Writer writer(&header[4]);
  writer.Write<uint16_t>(payload.size());
  writer.Write<uint8_t>(protocol);
  writer.Write<uint8_t>(kDefaultHopLimit);
  for (const uint64_t word : {source_.high, source_.low, destination_.high, destination_.low}) {
    writer.Write<uint64_t>(word);
  }
  return Concatenate(header, payload);
}

Bytes PacketBuilder::BuildTransport(uint8_t protocol, ByteSpan header, size_t checksum_offset, ByteSpan payload) const {
  Bytes transport = Concatenate(header, payload);
  const uint64_t pseudo_header_sum = SumAddress(source_) + SumAddress(destination_) + protocol + transport.size();
  const uint16_t checksum = ComputeChecksum(transport, protocol == IPPROTO_ICMP ? 0 : pseudo_header_sum);
  Store<uint16_t>(&transport[checksum_offset], checksum == 0 && protocol == IPPROTO_UDP ? 0xffff : checksum);
  return BuildIp(protocol, transport);
}

Bytes PacketBuilder::BuildTcp(const TcpFields& fields, ByteSpan payload) const {
  std::array<uint8_t, kTcpHeaderSize> header{};
  Writer writer(header.data());
  writer.Write<uint16_t>(fields.src_port);
  writer.Write<uint16_t>(fields.dst_port);
  writer.Write<uint32_t>(fields.sequence);
  writer.Write<uint32_t>(fields.acknowledgement);
  writer.Write<uint8_t>(kTcpHeaderSize / 4 << 4);
  writer.Write<uint8_t>(fields.flags);
  writer.Write<uint16_t>(0xffff);  // Window.
  return BuildTransport(IPPROTO_TCP, header, 16, payload);
}

Bytes PacketBuilder::BuildUdp(uint16_t src_port, uint16_t dst_port, ByteSpan payload) const {
  std::array<uint8_t, kUdpHeaderSize> header{};
  Writer writer(header.data());
  writer.Write<uint16_t>(src_port);
  writer.Write<uint16_t>(dst_port);
  writer.Write<uint16_t>(kUdpHeaderSize + payload.size());
  return BuildTransport(IPPROTO_UDP, header, 6, payload);
}

Bytes PacketBuilder::BuildIcmp(uint8_t type, uint8_t code, uint32_t parameter, ByteSpan payload) const {
  std::array<uint8_t, kIcmpHeaderSize> header{type, code};
  Store<uint32_t>(&header[4], parameter);
  return BuildTransport(IsIpv4() ? uint8_t{IPPROTO_ICMP} : uint8_t{IPPROTO_ICMPV6}, header, 2, payload);
}

Bytes PacketBuilder::BuildEchoRequest(uint16_t identifier, uint16_t sequence, ByteSpan payload) const {
  return BuildIcmp(IsIpv4() ? ICMP_ECHO : ICMP6_ECHO_REQUEST, 0, uint32_t{identifier} << 16 | sequence, payload);
}

Bytes PacketBuilder::BuildEchoReply(uint16_t identifier, uint16_t sequence, ByteSpan payload) const {
  return BuildIcmp(IsIpv4() ? ICMP_ECHOREPLY : ICMP6_ECHO_REPLY, 0, uint32_t{identifier} << 16 | sequence, payload);
}

Bytes PacketBuilder::BuildTooBig(uint16_t mtu, ByteSpan cause) const {
  if (IsIpv4()) return BuildIcmp(ICMP_DEST_UNREACH, ICMP_FRAG_NEEDED, mtu, GetQuote(cause));
  return BuildIcmp(ICMP6_PACKET_TOO_BIG, 0, mtu, GetQuote(cause));
}

Bytes PacketBuilder::BuildTimeExceeded(ByteSpan cause) const {
  return BuildIcmp(IsIpv4() ? ICMP_TIME_EXCEEDED : ICMP6_TIME_EXCEEDED, 0, 0, GetQuote(cause));
}

// Swapping the addresses changes no checksum.
Bytes ReflectEchoRequest(const IpPacket& request) {
  Bytes reply(request.bytes.begin(), request.bytes.end());
  const bool is_ipv4 = request.tuple.source.family == IpFamily::kV4;
  const size_t address_size = is_ipv4 ? 4 : 16;
  uint8_t* const source = &reply[(is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) - 2 * address_size];
  std::swap_ranges(source, source + address_size, source + address_size);
  SetHopLimit(reply.data(), kDefaultHopLimit);
  if (request.fragment == FragmentKind::kLater) return reply;
  uint8_t* const icmp = &reply[request.payload_offset - kIcmpHeaderSize];
  const uint16_t request_word = Load<uint16_t>(icmp);
  icmp[0] = is_ipv4 ? ICMP_ECHOREPLY : ICMP6_ECHO_REPLY;
  AdjustChecksum(icmp + 2, request_word, Load<uint16_t>(icmp));
  // An ICMP reply of only zeros sums to 0, so its checksum is 0xffff. In any other packet the two values are
  // equivalent.
  if (Load<uint16_t>(icmp + 2) == 0) Store<uint16_t>(icmp + 2, 0xffff);
  return reply;
}

std::vector<Bytes> SplitIntoFragments(ByteSpan ip_packet, size_t mtu, uint32_t fragment_id) {
  const bool is_ipv4 = ip_packet[0] >> 4 == 4;
  const ByteSpan header = ip_packet.first(is_ipv4 ? GetIpv4HeaderSize(ip_packet) : kIpv6HeaderSize);
  const ByteSpan payload = ip_packet.subspan(header.size());
  const size_t piece_size = (mtu - header.size() - (is_ipv4 ? 0 : kIpv6FragmentHeaderSize)) / 8 * 8;
  const auto build_fragment = is_ipv4 ? BuildIpv4Fragment : BuildIpv6Fragment;
  std::vector<Bytes> fragments;
  for (size_t offset = 0; offset < payload.size(); offset += piece_size) {
    const ByteSpan piece = payload.subspan(offset, std::min(piece_size, payload.size() - offset));
    fragments.push_back(build_fragment(header, piece, offset, offset + piece.size() < payload.size(), fragment_id));
  }
  return fragments;
}

Bytes BuildVmFrame(PortId port, ByteSpan ip_packet) {
  std::array<uint8_t, kVmLinkHeaderSize> header{};
  Store<uint64_t>(header.data(), ToNumber(port));
  return Concatenate(header, ip_packet);
}

}  // namespace epochwall::packet
