// The sizes of tunnel datagrams, and the cleartext fields by which the kernel and the I/O threads queue them.
// docs/formats.md has the layouts. A field read here is not authenticated until TunnelCodec has opened the datagram.
#pragma once

#include "common/mtu.h"
#include "switch/packet/packet_header.h"

namespace epochwall::packet {

inline constexpr size_t kPacketHeaderSize = 72;
inline constexpr size_t kMessageHeaderSize = 40;
// Of peer messages, and of a packet at the default MTU.
inline constexpr size_t kMaxTunnelDatagramSize = 1500 - kIpv4HeaderSize - kUdpHeaderSize;
inline constexpr size_t kMaxMessageBodySize = kMaxTunnelDatagramSize - kMessageHeaderSize;
static_assert(kIpv4HeaderSize + kUdpHeaderSize + kPacketHeaderSize == kTunnelOverhead);
inline constexpr size_t kMaxOverlayMtu = kMaxNetworkMtu;

inline constexpr size_t kGeneveFlagsOffset = 1;
inline constexpr uint8_t kGeneveControl = 0x80;
inline constexpr size_t kVniOffset = 4;
inline constexpr uint32_t kVniMask = 0xffffff;
inline constexpr size_t kOptionTypeOffset = 10;
inline constexpr size_t kPayloadSizeOffset = 24;  // The top two of its 16 bits are the inner packet's ECN field.
inline constexpr size_t kFlowHashOffset = 33;
inline constexpr size_t kDestinationPortLowOffset = 48;  // The number's low 32 bits, in either format.

// The high bit marks an option as critical. Each layout has its own type.
enum class OptionType : uint8_t {
  kPreviousPacket = 0x83,
  kPreviousMessages = 0x84,
  kMessages = 0x85,
  kPacket = 0x86,
  kInferredPacket = 0x87,
  kHairpinPacket = 0x88,
  kHairpinSourcePacket = 0x8a,  // The flow cache has 0x89.
};

// Checks only the size and Geneve's O bit.
inline bool HasInnerPacket(ByteSpan datagram) {
  return datagram.size() >= kPacketHeaderSize + kIpv4HeaderSize && (datagram[kGeneveFlagsOffset] & kGeneveControl) == 0;
}

// Whether `datagram` is for previous_format.h. Its inner packet is then cleartext, and it has no flow hash.
inline bool HasPreviousFormat(ByteSpan datagram) {
  return datagram.size() > kOptionTypeOffset && OptionType{datagram[kOptionTypeOffset]} < OptionType::kMessages;
}

// A restore starts the low bits of numbers again, so the high bits keep its tenants' VNIs apart from earlier ones.
constexpr uint32_t GetVni(TenantId tenant) {
  return (ToNumber(tenant) + GetGeneration(ToNumber(tenant)) * 0x9e3779) & kVniMask;
}
constexpr uint32_t GetPreviousVni(NetworkId network) { return ToNumber(network) & kVniMask; }

// An epoch or a port number in 48 bits: 9 for its generation, and 39 for its offset in that generation.
class CompactNumber {
 public:
  static constexpr bool CanEncode(uint64_t number) { return Expand(Compress(number) & kMask) == number; }
  static void Write(uint8_t* field, uint64_t number) {
    Store<uint16_t>(field, Compress(number) >> 32);
    Store<uint32_t>(field + 2, number);
  }
  static uint64_t Read(const uint8_t* field) {
    return Expand(uint64_t{Load<uint16_t>(field)} << 32 | Load<uint32_t>(field + 2));
  }

 private:
  static constexpr int kOffsetBits = 39;
  static constexpr uint64_t kOffsetMask = (uint64_t{1} << kOffsetBits) - 1;
  static constexpr uint64_t kMask = (uint64_t{1} << 48) - 1;

  static constexpr uint64_t Compress(uint64_t number) {
    return GetGeneration(number) << kOffsetBits | (number & kOffsetMask);
  }
  static constexpr uint64_t Expand(uint64_t bits) {
    return bits >> kOffsetBits << kGenerationShift | (bits & kOffsetMask);
  }
};

// `datagram` has an inner packet.
inline PortId ReadDestinationPort(ByteSpan datagram) {
  const uint8_t* const low_bits = &datagram[kDestinationPortLowOffset];
  return PortId{HasPreviousFormat(datagram) ? Load<uint64_t>(low_bits - 4) : CompactNumber::Read(low_bits - 2)};
}

// The Geneve header and the header of its only option.
class GenevePrefix {
 public:
  static constexpr size_t kSize = 12;
  static constexpr uint16_t kOpaqueProtocol = 0x88b5;  // The EtherType for experiments.

  static constexpr GenevePrefix ForMessages(OptionType type, size_t header_size) {
    return {type, header_size, kGeneveControl, kOpaqueProtocol, 0};
  }
  static constexpr GenevePrefix ForPacket(OptionType type, uint16_t protocol, uint32_t vni) {
    return {type, kPacketHeaderSize, 0, protocol, vni};
  }
  static uint16_t GetEtherType(ByteSpan ip_packet) { return ip_packet[0] >> 4 == 4 ? 0x0800 : 0x86dd; }
  // Clears the reserved bits, which RFC 8926 has a receiver ignore.
  explicit GenevePrefix(const uint8_t* datagram)
      : geneve_(Load<uint64_t>(datagram) & ~(uint64_t{0x3f} << 48 | 0xff)),
        option_(Load<uint32_t>(datagram + sizeof(geneve_)) & ~0xe0U) {}

  uint16_t protocol() const { return geneve_ >> 32; }
  uint32_t vni() const { return geneve_ >> 8 & kVniMask; }
  void Write(uint8_t* datagram) const {
    Store<uint64_t>(datagram, geneve_);
    Store<uint32_t>(datagram + sizeof(geneve_), option_);
  }
  // False if `datagram` also has a reserved bit set.
  bool IsWrittenAt(const uint8_t* datagram) const {
    return Load<uint64_t>(datagram) == geneve_ && Load<uint32_t>(datagram + sizeof(geneve_)) == option_;
  }
  bool operator==(const GenevePrefix&) const = default;

 private:
  static constexpr uint64_t kCritical = 0x40;
  static constexpr uint32_t kOptionClass = 0xff45;  // In the experimental range.

  constexpr GenevePrefix(OptionType type, uint64_t header_size, uint64_t flags, uint64_t protocol, uint32_t vni)
      : geneve_((header_size - 8) / 4 << 56 | (flags | kCritical) << 48 | protocol << 32 | vni << 8),
        option_(kOptionClass << 16 | static_cast<uint32_t>(type) << 8 | (header_size - kSize) / 4) {}

  uint64_t geneve_;
  uint32_t option_;
};

}  // namespace epochwall::packet
