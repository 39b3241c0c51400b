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
using packet::Load;
using packet::Store;

constexpr size_t kIpv4SizeOffset = 2;
constexpr size_t kIpv4IdOffset = 4;
constexpr size_t kIpv4ChecksumOffset = 10;
constexpr size_t kTcpSequenceOffset = 4;
constexpr size_t kTcpFlagsOffset = 13;
constexpr size_t kTcpChecksumOffset = 16;
constexpr uint8_t kTcpCwr = 0x80;
constexpr size_t kMaxJoinedSize = 65535;
// Linux's smallest MSS with timestamps. It bounds the packets that one message expands to.
constexpr size_t kMinSegmentSize = 8;

bool IsIpv4(const uint8_t* ip_packet) { return ip_packet[0] >> 4 == 4; }
size_t GetTcpHeaderSize(const uint8_t* tcp_header) { return (tcp_header[12] >> 4) * 4; }

void SetIpPacketSize(uint8_t* ip_packet, size_t tcp_offset, size_t size) {
  if (!IsIpv4(ip_packet)) return Store<uint16_t>(ip_packet + 4, size - packet::kIpv6HeaderSize);
  Store<uint16_t>(ip_packet + kIpv4SizeOffset, size);
  Store<uint16_t>(ip_packet + kIpv4ChecksumOffset, 0);
  Store<uint16_t>(ip_packet + kIpv4ChecksumOffset, ComputeChecksum({ip_packet, tcp_offset}));
}

// The checksum field holds the pseudo-header's sum. UDP reads 0 as "no checksum"; for TCP either zero is correct.
void FinishChecksum(std::span<uint8_t> transport, size_t checksum_offset) {
  const uint16_t checksum = ComputeChecksum(transport);
  Store<uint16_t>(&transport[checksum_offset],
                  checksum == 0 && checksum_offset != kTcpChecksumOffset ? 0xffff : checksum);
}

// Sums the header fields that a burst's segments share only once. Reading each segment's header back would stall on
// the narrow stores that have just changed it.
class SegmentWriter {
 public:
  SegmentWriter(ByteSpan burst, size_t tcp_offset, size_t header_size)
      : header_(burst.first(header_size)), payload_(burst.subspan(header_size)), tcp_offset_(tcp_offset) {
    // Adding a field's complement subtracts it.
    const auto negate_field = [&](size_t offset) { return 0xffff - Load<uint16_t>(&header_[offset]); };
    ipv4_sum_ = packet::SumWords(header_.first(tcp_offset)) + negate_field(kIpv4SizeOffset) +
                negate_field(kIpv4IdOffset) + negate_field(kIpv4ChecksumOffset);
    // The checksum field holds the pseudo-header's sum, which counts the whole payload's length.
    tcp_sum_ = packet::SumWords(header_.subspan(tcp_offset)) + (0xffff - payload_.size()) +
               negate_field(tcp_offset + kTcpSequenceOffset) + negate_field(tcp_offset + kTcpSequenceOffset + 2) +
               (0xffff - header_[tcp_offset + kTcpFlagsOffset]);
  }

  void WriteSegment(std::span<uint8_t> segment, size_t index, size_t payload_offset) const {
    const ByteSpan payload = payload_.subspan(payload_offset, segment.size() - header_.size());
    std::memcpy(segment.data(), header_.data(), header_.size());
    const uint16_t payload_sum = packet::CopyAndSumWords(payload, &segment[header_.size()]);
    if (IsIpv4(header_.data())) {
      const uint16_t id = Load<uint16_t>(&header_[kIpv4IdOffset]) + index;
      Store<uint16_t>(&segment[kIpv4SizeOffset], segment.size());
      Store<uint16_t>(&segment[kIpv4IdOffset], id);
      Store<uint16_t>(&segment[kIpv4ChecksumOffset], ~FoldChecksum(ipv4_sum_ + segment.size() + id));
    } else {
      SetIpPacketSize(segment.data(), tcp_offset_, segment.size());
    }
    const uint32_t sequence = Load<uint32_t>(&header_[tcp_offset_ + kTcpSequenceOffset]) + payload_offset;
    uint8_t flags = header_[tcp_offset_ + kTcpFlagsOffset];
    if (index > 0) flags &= ~kTcpCwr;
    if (payload_offset + payload.size() < payload_.size()) flags &= ~(packet::kTcpFin | packet::kTcpPsh);
    uint8_t* const tcp = &segment[tcp_offset_];
    Store<uint32_t>(tcp + kTcpSequenceOffset, sequence);
    tcp[kTcpFlagsOffset] = flags;
    Store<uint16_t>(tcp + kTcpChecksumOffset,
                    ~FoldChecksum(tcp_sum_ + sequence + flags + payload.size() + payload_sum));
  }

 private:
  ByteSpan header_;
  ByteSpan payload_;
  size_t tcp_offset_;
  uint64_t ipv4_sum_;
  uint64_t tcp_sum_;
};

bool SplitBurst(const OffloadHeader& offload, ByteSpan burst, absl::FunctionRef<uint8_t*(size_t)> reserve) {
  const size_t tcp_offset = offload.checksum_start;
  if (packet::GetIpPacketSize(burst) != burst.size() || offload.gso_size < kMinSegmentSize ||
      tcp_offset < (IsIpv4(burst.data()) ? packet::kIpv4HeaderSize : packet::kIpv6HeaderSize) ||
      tcp_offset + packet::kTcpHeaderSize > burst.size()) {
    return false;
  }
  const size_t header_size = tcp_offset + GetTcpHeaderSize(&burst[tcp_offset]);
  if (header_size < tcp_offset + packet::kTcpHeaderSize || header_size >= burst.size()) return false;
  // Refuses a burst whose repeated headers would make it many times larger.
  if ((burst.size() - header_size) / offload.gso_size * header_size > 16 * kMaxJoinedSize) return false;
  const SegmentWriter writer(burst, tcp_offset, header_size);
  for (size_t offset = 0, index = 0; header_size + offset < burst.size(); offset += offload.gso_size, ++index) {
    const size_t size = std::min(header_size + offload.gso_size, burst.size() - offset);
    writer.WriteSegment({reserve(size), size}, index, offset);
  }
  return true;
}

// From UDP_SEGMENT, which only an Ethernet device passes on whole.
bool SplitDatagrams(const OffloadHeader& offload, ByteSpan burst, absl::FunctionRef<uint8_t*(size_t)> reserve) {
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
    if (size > kMaxJoinedSize || next->GetSequence() - last.GetSequence() != last.GetPayload().size()) break;
    if (!next->HasCorrectChecksums() || (count == 1 && !first.HasCorrectChecksums())) break;
    last = *next;
  }
  return count;
}

iovec MakeBuffer(ByteSpan bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

}  // namespace

bool SplitTunMessage(ByteSpan message, absl::FunctionRef<uint8_t*(size_t size)> reserve) {
  OffloadHeader offload;
  if (message.size() <= sizeof offload) return false;
  std::memcpy(&offload, message.data(), sizeof offload);
  const ByteSpan bytes = message.subspan(sizeof offload);
  const bool needs_checksum = (offload.flags & OffloadHeader::kNeedsChecksum) != 0;
  offload.gso_type &= ~OffloadHeader::kGsoEcnFlag;
  if (offload.gso_type == OffloadHeader::kGsoUdp) return needs_checksum && SplitDatagrams(offload, bytes, reserve);
  if (offload.gso_type == OffloadHeader::kGsoTcpV4 || offload.gso_type == OffloadHeader::kGsoTcpV6) {
    return needs_checksum && SplitBurst(offload, bytes, reserve);
  }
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
