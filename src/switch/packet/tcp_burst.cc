#include "switch/packet/tcp_burst.h"

#include <algorithm>

#include "switch/packet/checksum.h"

namespace epochwall::packet {
namespace {

constexpr size_t kIpv4SizeOffset = 2;
constexpr size_t kIpv4ChecksumOffset = 10;
constexpr uint8_t kTcpCwr = 0x80;
// Of the largest burst with Linux's smallest MSS. A VM that forwards joined segments has smaller ones, but fewer.
constexpr size_t kMaxSegmentCount = 8192;
constexpr size_t kMaxPlainSegmentCount = 256;

size_t GetPlainTcpOffset(ByteSpan burst) { return IsIpv4(burst.data()) ? kIpv4HeaderSize : kIpv6HeaderSize; }

bool IsConsistentBurst(ByteSpan burst, size_t tcp_offset, size_t gso_size) {
  if (GetIpPacketSize(burst) != burst.size() || gso_size == 0 ||
      tcp_offset < (IsIpv4(burst.data()) ? kIpv4HeaderSize : kIpv6HeaderSize) ||
      tcp_offset + kTcpHeaderSize > burst.size()) {
    return false;
  }
  const size_t header_size = tcp_offset + GetTcpHeaderSize(&burst[tcp_offset]);
  if (header_size < tcp_offset + kTcpHeaderSize || header_size >= burst.size()) return false;
  // Refuses a burst whose repeated headers would make it many times larger.
  const size_t segment_count = (burst.size() - header_size) / gso_size;
  return segment_count <= kMaxSegmentCount && segment_count * header_size <= 16 * kMaxBurstSize;
}

// Sums the header fields that a burst's segments share only once. Reading each segment's header back would stall on
// the narrow stores that have just changed it.
class SegmentWriter {
 public:
  SegmentWriter(ByteSpan burst, size_t tcp_offset, size_t header_size)
      : header_(burst.first(header_size)), payload_(burst.subspan(header_size)), tcp_offset_(tcp_offset) {
    // Adding a field's complement subtracts it.
    const auto negate_field = [&](size_t offset) { return 0xffff - Load<uint16_t>(&header_[offset]); };
    ipv4_sum_ = SumWords(header_.first(tcp_offset)) + negate_field(kIpv4SizeOffset) + negate_field(kIpv4IdOffset) +
                negate_field(kIpv4ChecksumOffset);
    // The checksum field holds the pseudo-header's sum, which counts the whole payload's length.
    tcp_sum_ = SumWords(header_.subspan(tcp_offset)) + (0xffff - payload_.size()) +
               negate_field(tcp_offset + kTcpSequenceOffset) + negate_field(tcp_offset + kTcpSequenceOffset + 2) +
               (0xffff - header_[tcp_offset + kTcpFlagsOffset]);
  }

  void WriteSegment(std::span<uint8_t> segment, size_t index, size_t payload_offset) const {
    const ByteSpan payload = payload_.subspan(payload_offset, segment.size() - header_.size());
    std::memcpy(segment.data(), header_.data(), header_.size());
    const uint16_t payload_sum = CopyAndSumWords(payload, &segment[header_.size()]);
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
    if (payload_offset + payload.size() < payload_.size()) flags &= ~(kTcpFin | kTcpPsh);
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

}  // namespace

void SetIpPacketSize(uint8_t* ip_packet, size_t tcp_offset, size_t size) {
  if (!IsIpv4(ip_packet)) return Store<uint16_t>(ip_packet + 4, size - kIpv6HeaderSize);
  Store<uint16_t>(ip_packet + kIpv4SizeOffset, size);
  Store<uint16_t>(ip_packet + kIpv4ChecksumOffset, 0);
  Store<uint16_t>(ip_packet + kIpv4ChecksumOffset, ComputeChecksum({ip_packet, tcp_offset}));
}

bool SplitBurst(ByteSpan burst, size_t tcp_offset, size_t gso_size, ReserveFunction reserve) {
  if (!IsConsistentBurst(burst, tcp_offset, gso_size)) return false;
  const size_t header_size = tcp_offset + GetTcpHeaderSize(&burst[tcp_offset]);
  const SegmentWriter writer(burst, tcp_offset, header_size);
  for (size_t offset = 0, index = 0; header_size + offset < burst.size(); offset += gso_size, ++index) {
    const size_t size = std::min(header_size + gso_size, burst.size() - offset);
    writer.WriteSegment({reserve(size), size}, index, offset);
  }
  return true;
}

bool IsPlainBurst(ByteSpan burst, size_t tcp_offset, size_t gso_size) {
  if (!IsConsistentBurst(burst, tcp_offset, gso_size) || tcp_offset != GetPlainTcpOffset(burst)) return false;
  const bool has_plain_header = IsIpv4(burst.data()) ? burst[0] == 0x45 && burst[9] == IPPROTO_TCP &&
                                                           (Load<uint16_t>(&burst[6]) & ~kIpv4DontFragment) == 0
                                                     : burst[6] == IPPROTO_TCP;
  return has_plain_header &&
         (burst[tcp_offset + kTcpFlagsOffset] & (kTcpSyn | kTcpFin | kTcpRst | kTcpAck)) == kTcpAck &&
         CountSegments(burst, gso_size) <= kMaxPlainSegmentCount;
}

size_t CountSegments(ByteSpan burst, size_t gso_size) {
  const ByteSpan tcp = burst.subspan(GetPlainTcpOffset(burst));
  return (tcp.size() - GetTcpHeaderSize(tcp.data()) + gso_size - 1) / gso_size;
}

void SplitPlainBurst(ByteSpan burst, size_t gso_size, ReserveFunction reserve) {
  SplitBurst(burst, GetPlainTcpOffset(burst), gso_size, reserve);
}

}  // namespace epochwall::packet
