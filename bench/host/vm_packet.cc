#include "bench/host/vm_packet.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

namespace epochwall::host {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;
using boost::endian::store_big_u64;

constexpr size_t kIpv4HeaderSize = 20;
constexpr size_t kIpv6HeaderSize = 40;
constexpr uint8_t kHopLimit = 64;

size_t GetIpHeaderSize(IpFamily family) { return family == IpFamily::kV4 ? kIpv4HeaderSize : kIpv6HeaderSize; }

uint8_t GetWireProtocol(const VmPacket& packet) {
  return packet.protocol == IPPROTO_ICMP && packet.source.family == IpFamily::kV6 ? uint8_t{IPPROTO_ICMPV6}
                                                                                  : packet.protocol;
}

uint8_t GetEchoType(IpFamily family, bool is_request) {
  if (family == IpFamily::kV4) return is_request ? 8 : 0;
  return is_request ? 128 : 129;
}

// The Internet checksum of RFC 1071, continued from `sum`. It is 0 over bytes that hold their correct checksum.
uint16_t ComputeChecksum(const uint8_t* bytes, size_t size, uint64_t sum) {
  size_t offset = 0;
  for (; offset + 4 <= size; offset += 4) sum += load_big_u32(bytes + offset);
  for (; offset < size; ++offset) sum += uint32_t{bytes[offset]} << (offset % 2 == 0 ? 8 : 0);
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

uint16_t ComputeTransportChecksum(const VmPacket& packet, const uint8_t* segment, size_t size) {
  uint64_t pseudo_header_sum = 0;
  if (GetWireProtocol(packet) != IPPROTO_ICMP) {
    pseudo_header_sum = GetWireProtocol(packet) + size;
    for (const uint64_t word :
         {packet.source.high, packet.source.low, packet.destination.high, packet.destination.low}) {
      pseudo_header_sum += (word >> 32) + (word & 0xffffffff);
    }
  }
  return ComputeChecksum(segment, size, pseudo_header_sum);
}

void WriteIpHeader(const VmPacket& packet, size_t packet_size, uint8_t* output) {
  if (packet.source.family == IpFamily::kV4) {
    output[0] = 0x45;
    store_big_u16(output + 2, packet_size);
    store_big_u16(output + 4, packet.fragment_id);
    store_big_u16(output + 6, packet.fragment_field);
    output[8] = kHopLimit;
    output[9] = packet.protocol;
    store_big_u32(output + 12, packet.source.low);
    store_big_u32(output + 16, packet.destination.low);
    store_big_u16(output + 10, ComputeChecksum(output, kIpv4HeaderSize, 0));
    return;
  }
  output[0] = 0x60;
  store_big_u16(output + 4, packet_size - kIpv6HeaderSize);
  output[6] = GetWireProtocol(packet);
  output[7] = kHopLimit;
  store_big_u64(output + 8, packet.source.high);
  store_big_u64(output + 16, packet.source.low);
  store_big_u64(output + 24, packet.destination.high);
  store_big_u64(output + 32, packet.destination.low);
}

// Returns the packet's size, or nothing if the header is malformed.
std::optional<size_t> ParseIpHeader(std::span<const uint8_t> bytes, VmPacket& packet) {
  const uint8_t* header = bytes.data();
  if (bytes.size() >= kIpv4HeaderSize && header[0] == 0x45 && ComputeChecksum(header, kIpv4HeaderSize, 0) == 0) {
    packet.fragment_id = load_big_u16(header + 4);
    packet.fragment_field = load_big_u16(header + 6);
    packet.protocol = header[9];
    packet.source = IpAddress::FromV4(load_big_u32(header + 12));
    packet.destination = IpAddress::FromV4(load_big_u32(header + 16));
    return load_big_u16(header + 2);
  }
  if (bytes.size() >= kIpv6HeaderSize && header[0] >> 4 == 6) {
    packet.protocol = header[6] == IPPROTO_ICMPV6 ? uint8_t{IPPROTO_ICMP} : header[6];
    packet.source = {IpFamily::kV6, load_big_u64(header + 8), load_big_u64(header + 16)};
    packet.destination = {IpFamily::kV6, load_big_u64(header + 24), load_big_u64(header + 32)};
    return kIpv6HeaderSize + load_big_u16(header + 4);
  }
  return std::nullopt;
}

}  // namespace

size_t GetHeaderSize(IpFamily family, uint8_t protocol) {
  return GetIpHeaderSize(family) + (protocol == IPPROTO_TCP ? 20 : 8);
}

void WritePacket(const VmPacket& packet, uint8_t* output) {
  const IpFamily family = packet.source.family;
  const size_t segment_size = GetPacketSize(packet) - GetIpHeaderSize(family);
  uint8_t* segment = output + GetIpHeaderSize(family);
  WriteIpHeader(packet, GetPacketSize(packet), output);
  if (packet.label) std::memcpy(output + GetHeaderSize(family, packet.protocol), &*packet.label, sizeof(PacketLabel));

  size_t checksum_offset = 2;
  if (packet.protocol == IPPROTO_ICMP) {
    segment[0] = GetEchoType(family, packet.destination_port == 0);
    store_big_u16(segment + 4, packet.source_port | packet.destination_port);
  } else {
    store_big_u16(segment, packet.source_port);
    store_big_u16(segment + 2, packet.destination_port);
  }
  if (packet.protocol == IPPROTO_TCP) {
    store_big_u32(segment + 4, packet.tcp_sequence);
    store_big_u32(segment + 8, packet.tcp_acknowledgement);
    segment[12] = 5 << 4;
    segment[13] = packet.tcp_flags;
    store_big_u16(segment + 14, UINT16_MAX);
    checksum_offset = 16;
  } else if (packet.protocol == IPPROTO_UDP) {
    store_big_u16(segment + 4, segment_size);
    checksum_offset = 6;
  }
  const uint16_t checksum = ComputeTransportChecksum(packet, segment, segment_size);
  store_big_u16(segment + checksum_offset, checksum == 0 && packet.protocol == IPPROTO_UDP ? UINT16_MAX : checksum);
}

std::optional<VmPacket> ParsePacket(std::span<const uint8_t> bytes) {
  VmPacket packet;
  const std::optional<size_t> size = ParseIpHeader(bytes, packet);
  const IpFamily family = packet.source.family;
  const size_t header_size = GetHeaderSize(family, packet.protocol);
  if (!size || *size > bytes.size() || *size < header_size) return std::nullopt;
  const uint8_t* segment = bytes.data() + GetIpHeaderSize(family);
  if (ComputeTransportChecksum(packet, segment, *size - GetIpHeaderSize(family)) != 0) return std::nullopt;

  if (packet.protocol == IPPROTO_ICMP) {
    (segment[0] == GetEchoType(family, true) ? packet.source_port : packet.destination_port) =
        load_big_u16(segment + 4);
  } else {
    packet.source_port = load_big_u16(segment);
    packet.destination_port = load_big_u16(segment + 2);
  }
  if (packet.protocol == IPPROTO_TCP) {
    packet.tcp_sequence = load_big_u32(segment + 4);
    packet.tcp_acknowledgement = load_big_u32(segment + 8);
    packet.tcp_flags = segment[13];
  }
  packet.payload_size = *size - header_size;
  if (packet.payload_size >= sizeof(PacketLabel)) {
    std::memcpy(&packet.label.emplace(), bytes.data() + header_size, sizeof(PacketLabel));
  }
  return packet;
}

}  // namespace epochwall::host
