#include "switch/packet/translation.h"

#include <netinet/ip_icmp.h>

#include "switch/packet/hop_limit.h"
#include "switch/packet/tcp_burst.h"

namespace epochwall::packet {
namespace {

using End = Translation::End;

constexpr size_t kFragmentFieldOffset = 6;
constexpr size_t kProtocolOffset = 9;
constexpr size_t kHeaderChecksumOffset = 10;
constexpr size_t kSourceOffset = 12;
constexpr size_t kDestinationOffset = 16;
constexpr size_t kIcmpChecksumOffset = 2;
constexpr size_t kIcmpIdentifierOffset = 4;
constexpr size_t kUdpChecksumOffset = 6;  // Also that of UDP-Lite and DCCP.

size_t GetHeaderSize(ByteSpan ip_packet) { return size_t{ip_packet[0] & 0xfU} * 4; }

// 0 unless the protocol's checksum covers the addresses.
size_t GetPseudoHeaderChecksumOffset(uint8_t protocol) {
  if (protocol == IPPROTO_TCP) return kTcpChecksumOffset;
  return protocol == IPPROTO_UDP || protocol == IPPROTO_UDPLITE || protocol == IPPROTO_DCCP ? kUdpChecksumOffset : 0;
}

// Returns the sums of the address's words before and after.
std::pair<uint16_t, uint16_t> ReplaceAddress(End end, const IpAddress& address, std::span<uint8_t> ip_packet) {
  uint8_t* const field = &ip_packet[end == End::kSource ? kSourceOffset : kDestinationOffset];
  const std::pair sums{FoldChecksum(Load<uint32_t>(field)), FoldChecksum(address.low)};
  Store<uint32_t>(field, address.low);
  AdjustChecksum(&ip_packet[kHeaderChecksumOffset], sums.first, sums.second);
  return sums;
}

// `ip_packet` may be a quote, which has at least 8 bytes of its L4 header.
void TranslateHeaders(const Translation& translation, std::span<uint8_t> ip_packet, bool is_burst) {
  const auto [old_sum, new_sum] = ReplaceAddress(translation.end, translation.address, ip_packet);
  const uint8_t protocol = ip_packet[kProtocolOffset];
  const std::span<uint8_t> transport = ip_packet.subspan(GetHeaderSize(ip_packet));
  uint16_t old_port = 0;
  if (translation.l4_port) {
    const size_t port_offset = translation.end == End::kSource ? 0 : sizeof(uint16_t);
    uint8_t* const field = &transport[protocol == IPPROTO_ICMP ? kIcmpIdentifierOffset : port_offset];
    old_port = Load<uint16_t>(field);
    Store<uint16_t>(field, *translation.l4_port);
    if (protocol == IPPROTO_ICMP)
      return AdjustChecksum(&transport[kIcmpChecksumOffset], old_port, *translation.l4_port);
  }
  const size_t offset = GetPseudoHeaderChecksumOffset(protocol);
  if (offset == 0 || offset + sizeof(uint16_t) > transport.size()) return;
  uint8_t* const checksum = &transport[offset];
  if (is_burst) return Store<uint16_t>(checksum, FoldChecksum(Load<uint16_t>(checksum) + (old_sum ^ 0xffff) + new_sum));
  // In UDP, 0 means that the sender has computed none.
  if (protocol == IPPROTO_UDP && Load<uint16_t>(checksum) == 0) return;
  AdjustChecksum(checksum, FoldChecksum(old_sum + old_port), FoldChecksum(new_sum + translation.l4_port.value_or(0)));
  if (offset == kUdpChecksumOffset && Load<uint16_t>(checksum) == 0) Store<uint16_t>(checksum, 0xffff);
}

}  // namespace

uint16_t GetIpv4Id(ByteSpan ipv4_packet) { return Load<uint16_t>(&ipv4_packet[kIpv4IdOffset]); }

bool IsAtomicDatagram(ByteSpan ipv4_packet) {
  return Load<uint16_t>(&ipv4_packet[kFragmentFieldOffset]) == kIpv4DontFragment;
}

bool HasTranslatablePort(const Tuple& tuple) {
  if (!tuple.IsIcmp()) return tuple.protocol == IPPROTO_TCP || tuple.protocol == IPPROTO_UDP;
  // Only a query's ports have its identifier.
  return !tuple.ports.is_icmp_reply &&
         GetIcmpPorts(IpFamily::kV4, tuple.ports.dst_port, 1) == FlowPorts{1, tuple.ports.dst_port, false};
}

void TranslatePacket(const Translation& translation, const IpPacket& packet, std::span<uint8_t> bytes, bool is_burst) {
  if (translation.ipv4_id) {
    AdjustChecksum(&bytes[kHeaderChecksumOffset], GetIpv4Id(bytes), *translation.ipv4_id);
    Store<uint16_t>(&bytes[kIpv4IdOffset], *translation.ipv4_id);
  }
  if (packet.fragment != FragmentKind::kLater && !packet.is_icmp_error) [[likely]]
    return TranslateHeaders(translation, bytes, is_burst);
  ReplaceAddress(translation.end, translation.address, bytes);
  if (!packet.is_icmp_error) return;
  const std::span<uint8_t> quote = bytes.subspan(packet.payload_offset);
  const ByteSpan headers = quote.first(std::min(quote.size(), GetHeaderSize(quote) + kTcpHeaderSize));
  const uint16_t old_sum = SumWords(headers);
  Translation reversed = translation;
  reversed.end = translation.end == End::kSource ? End::kDestination : End::kSource;
  TranslateHeaders(reversed, quote, /*is_burst=*/false);
  AdjustChecksum(&bytes[GetHeaderSize(bytes) + kIcmpChecksumOffset], old_sum, SumWords(headers));
}

}  // namespace epochwall::packet
