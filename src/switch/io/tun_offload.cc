#include "switch/io/tun_offload.h"

#include <algorithm>
#include <climits>
#include <optional>

#include "common/chunks.h"
#include "switch/packet/checksum.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {
namespace {

using packet::ByteSpan;
using packet::ComputeChecksum;
using packet::FoldChecksum;
using packet::GetTcpHeaderSize;
using packet::IsIpv4;
using packet::kIpv4IdOffset;
using packet::kTcpChecksumOffset;
using packet::kTcpFlagsOffset;
using packet::kTcpSequenceOffset;
using packet::Load;
using packet::SetIpPacketSize;
using packet::Store;

// The checksum field holds the pseudo-header's sum. UDP reads 0 as "no checksum"; for TCP either zero is correct.
void FinishChecksum(std::span<uint8_t> transport, size_t checksum_offset) {
  const uint16_t checksum = ComputeChecksum(transport);
  Store<uint16_t>(&transport[checksum_offset],
                  checksum == 0 && checksum_offset != kTcpChecksumOffset ? 0xffff : checksum);
}

// From UDP_SEGMENT, which only an Ethernet device passes on whole.
bool SplitDatagrams(const OffloadHeader& offload, ByteSpan burst, packet::ReserveFunction reserve) {
  constexpr size_t kMaxDatagramCount = 256;
  constexpr size_t kUdpSizeOffset = 4;
  constexpr size_t kUdpChecksumOffset = 6;
  const size_t udp_offset = offload.checksum_start;
  const size_t header_size = udp_offset + packet::kUdpHeaderSize;
  const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(burst);
  if (!ip || ip->bytes.size() != burst.size() || ip->tuple.protocol != IPPROTO_UDP || ip->is_icmp_error ||
      ip->payload_offset != header_size || header_size >= burst.size() ||
      burst.size() - header_size > kMaxDatagramCount * offload.gso_size) {
    return false;
  }
  // The checksum field holds the pseudo-header's sum, which counts the whole burst's length.
  const uint64_t sum = Load<uint16_t>(&burst[udp_offset + kUdpChecksumOffset]) + 0xffff - (burst.size() - udp_offset);
  uint16_t id = Load<uint16_t>(&burst[kIpv4IdOffset]);
  ForEachChunk(burst.subspan(header_size), offload.gso_size, [&](ByteSpan payload) {
    const std::span datagram(reserve(header_size + payload.size()), header_size + payload.size());
    std::ranges::copy(payload, std::ranges::copy(burst.first(header_size), datagram.begin()).out);
    if (IsIpv4(burst.data())) Store<uint16_t>(&datagram[kIpv4IdOffset], id++);
    SetIpPacketSize(datagram.data(), udp_offset, datagram.size());
    const std::span udp = datagram.subspan(udp_offset);
    Store<uint16_t>(&udp[kUdpSizeOffset], udp.size());
    Store<uint16_t>(&udp[kUdpChecksumOffset], FoldChecksum(sum + udp.size()));
    FinishChecksum(udp, kUdpChecksumOffset);
  });
  return true;
}

// A TCP data segment without IP options or extension headers, whose only flags are ACK and perhaps PSH.
struct Segment {
  static std::optional<Segment> Parse(ByteSpan bytes) {
    const bool is_ipv4 = !bytes.empty() && bytes[0] == 0x45;
    const size_t tcp_offset = is_ipv4 ? packet::kIpv4HeaderSize : packet::kIpv6HeaderSize;
    if (bytes.size() <= tcp_offset + packet::kTcpHeaderSize || bytes[is_ipv4 ? 9 : 6] != IPPROTO_TCP) return {};
    if (is_ipv4 ? Load<uint16_t>(&bytes[6]) != packet::kIpv4DontFragment : bytes[0] >> 4 != 6) return {};
    if ((bytes[tcp_offset + kTcpFlagsOffset] & ~packet::kTcpPsh) != packet::kTcpAck) return {};
    const size_t header_size = tcp_offset + GetTcpHeaderSize(&bytes[tcp_offset]);
    if (header_size < tcp_offset + packet::kTcpHeaderSize || header_size >= bytes.size()) return {};
    return Segment{bytes, tcp_offset, header_size};
  }

  ByteSpan GetPayload() const { return bytes.subspan(header_size); }
  uint32_t GetSequence() const { return Load<uint32_t>(&bytes[tcp_offset + kTcpSequenceOffset]); }
  bool IsPushed() const { return (bytes[tcp_offset + kTcpFlagsOffset] & packet::kTcpPsh) != 0; }

  // The addresses end both IP headers.
  uint16_t SumPseudoHeader(size_t packet_size) const {
    const ByteSpan addresses = bytes.first(tcp_offset).last(IsIpv4(bytes.data()) ? 8 : 32);
    return static_cast<uint16_t>(~ComputeChecksum(addresses, IPPROTO_TCP + packet_size - tcp_offset));
  }

  bool HasCorrectChecksums() const {
    return (!IsIpv4(bytes.data()) || ComputeChecksum(bytes.first(tcp_offset)) == 0) &&
           ComputeChecksum(bytes.subspan(tcp_offset), SumPseudoHeader(bytes.size())) == 0;
  }

  // Compares everything but the lengths, checksums, IPv4 ID, sequence number and PSH.
  bool HasSameHeaders(const Segment& other) const {
    // Constant sizes let the compiler inline the comparisons.
    const auto matches = [&](size_t offset, size_t size) {
      return std::memcmp(&bytes[offset], &other.bytes[offset], size) == 0;
    };
    if (other.tcp_offset != tcp_offset || other.header_size != header_size) return false;
    const bool ip_matches =
        IsIpv4(bytes.data()) ? matches(0, 2) && matches(6, 4) && matches(12, 8) : matches(0, 4) && matches(6, 34);
    return ip_matches && matches(tcp_offset, 4) && matches(tcp_offset + 8, 5) && matches(tcp_offset + 14, 2) &&
           matches(tcp_offset + 18, header_size - tcp_offset - 18);
  }

  ByteSpan bytes;
  size_t tcp_offset;
  size_t header_size;
};

// As in the kernel's GRO, a pushed or short segment ends the run.
size_t CountJoinableSegments(const Segment& first, std::span<const ByteSpan> packets) {
  Segment last = first;
  size_t size = first.bytes.size();
  size_t count = 1;
  for (; count < packets.size() && count < IOV_MAX - 3; ++count) {
    if (last.IsPushed() || last.bytes.size() < first.bytes.size()) break;
    const std::optional<Segment> next = Segment::Parse(packets[count]);
    if (!next || next->bytes.size() > first.bytes.size() || !first.HasSameHeaders(*next)) break;
    size += next->GetPayload().size();
    if (size > packet::kMaxBurstSize || next->GetSequence() - last.GetSequence() != last.GetPayload().size()) break;
    if (!next->HasCorrectChecksums() || (count == 1 && !first.HasCorrectChecksums())) break;
    last = *next;
  }
  return count;
}

iovec MakeBuffer(ByteSpan bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

}  // namespace

uint16_t GetPlainGsoSize(ByteSpan message) {
  OffloadHeader offload;
  if (message.size() <= sizeof offload) return 0;
  std::memcpy(&offload, message.data(), sizeof offload);
  const bool is_plain = offload.IsTcpBurst() && (offload.flags & OffloadHeader::kNeedsChecksum) != 0 &&
                        packet::IsPlainBurst(message.subspan(sizeof offload), offload.checksum_start, offload.gso_size);
  return is_plain ? offload.gso_size : 0;
}

bool SplitTunMessage(ByteSpan message, packet::ReserveFunction reserve) {
  OffloadHeader offload;
  if (message.size() <= sizeof offload) return false;
  std::memcpy(&offload, message.data(), sizeof offload);
  const ByteSpan bytes = message.subspan(sizeof offload);
  const bool needs_checksum = (offload.flags & OffloadHeader::kNeedsChecksum) != 0;
  offload.gso_type &= ~OffloadHeader::kGsoEcnFlag;
  if (offload.gso_type == OffloadHeader::kGsoUdp) return needs_checksum && SplitDatagrams(offload, bytes, reserve);
  if (offload.IsTcpBurst())
    return needs_checksum && packet::SplitBurst(bytes, offload.checksum_start, offload.gso_size, reserve);
  if (offload.gso_type != OffloadHeader::kGsoNone) return false;
  if (needs_checksum && size_t{offload.checksum_start} + offload.checksum_offset + 2 > bytes.size()) return false;
  const std::span copy(reserve(bytes.size()), bytes.size());
  std::ranges::copy(bytes, copy.begin());
  if (needs_checksum) FinishChecksum(copy.subspan(offload.checksum_start), offload.checksum_offset);
  return true;
}

size_t TunMessageBuilder::Build(std::span<const ByteSpan> packets) {
  offload_ = {};
  buffers_.assign({{&offload_, sizeof offload_}, MakeBuffer(packets[0])});
  const std::optional<Segment> first = Segment::Parse(packets[0]);
  const size_t count = first ? CountJoinableSegments(*first, packets) : 1;
  if (count == 1) return 1;

  size_t size = first->header_size;
  buffers_[1] = {header_.data(), first->header_size};
  for (const ByteSpan segment : packets.first(count)) {
    size += buffers_.emplace_back(MakeBuffer(segment.subspan(first->header_size))).iov_len;
  }
  const size_t tcp_offset = first->tcp_offset;
  std::memcpy(header_.data(), first->bytes.data(), first->header_size);
  SetIpPacketSize(header_.data(), tcp_offset, size);
  header_[tcp_offset + kTcpFlagsOffset] = packets[count - 1][tcp_offset + kTcpFlagsOffset];
  Store<uint16_t>(&header_[tcp_offset + kTcpChecksumOffset], first->SumPseudoHeader(size));
  offload_ = {.flags = OffloadHeader::kNeedsChecksum,
              .gso_type = IsIpv4(header_.data()) ? OffloadHeader::kGsoTcpV4 : OffloadHeader::kGsoTcpV6,
              .header_size = static_cast<uint16_t>(first->header_size),
              .gso_size = static_cast<uint16_t>(first->GetPayload().size()),
              .checksum_start = static_cast<uint16_t>(tcp_offset),
              .checksum_offset = kTcpChecksumOffset};
  return count;
}

void TunMessageBuilder::InsertEthernetHeader(ByteSpan header) {
  buffers_.insert(buffers_.begin() + 1, MakeBuffer(header));
  if (offload_.gso_type == OffloadHeader::kGsoNone) return;
  offload_.header_size += header.size();
  offload_.checksum_start += header.size();
}

std::optional<packet::EthernetHeader> RemoveEthernetHeader(std::span<uint8_t>& message) {
  OffloadHeader offload;
  if (message.size() < sizeof offload + packet::kEthernetHeaderSize) return std::nullopt;
  std::memcpy(&offload, message.data(), sizeof offload);
  const packet::EthernetHeader header(message.subspan(sizeof offload));
  if ((offload.flags & OffloadHeader::kNeedsChecksum) != 0 && offload.checksum_start < packet::kEthernetHeaderSize)
    return std::nullopt;
  offload.checksum_start -= packet::kEthernetHeaderSize;
  message = message.subspan(packet::kEthernetHeaderSize);
  std::memcpy(message.data(), &offload, sizeof offload);
  return header;
}

}  // namespace epochwall::vswitch
