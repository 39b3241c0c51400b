// The tunnel's two kinds of datagram: an inner packet with its stamp, and messages between switches. Both are Geneve
// (RFC 8926) with one critical option. docs/formats.md has the layouts.
//
// The tag covers everything after itself, up to the padding. The 12 bytes before it are a function of the covered
// bytes and are compared, so only Geneve's reserved bits, which are ignored, are unauthenticated.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/prefetch_list.h"
#include "switch/packet/ip_packet.h"
#include "switch/packet/pmac.h"
#include "switch/packet/tunnel_key.h"

namespace epochwall::packet {

inline constexpr size_t kMaxTunnelDatagramSize = 1500 - kIpv4HeaderSize - kUdpHeaderSize;
inline constexpr size_t kPacketHeaderSize = 72;
inline constexpr size_t kMessageHeaderSize = 32;
inline constexpr size_t kMaxMessageBodySize = kMaxTunnelDatagramSize - kMessageHeaderSize;
static_assert(kPacketHeaderSize + kOverlayMtu <= kMaxTunnelDatagramSize);
// What the kernel reads to choose a datagram's receive queue.
inline constexpr size_t kGeneveFlagsOffset = 1;
inline constexpr uint8_t kGeneveControl = 0x80;
inline constexpr size_t kNetworkOffset = 64;
// What a switch reads to choose a datagram's worker.
inline constexpr size_t kSenderOffset = 22;
inline constexpr size_t kDestinationPortOffset = 44;
// Where a sender may put a serial number before it signs the datagram.
inline constexpr size_t kEntryIdOffset = 60;

// Checks only the size and Geneve's O bit.
inline bool HasInnerPacket(ByteSpan datagram) {
  return datagram.size() >= kPacketHeaderSize + kIpv4HeaderSize && (datagram[kGeneveFlagsOffset] & kGeneveControl) == 0;
}

struct PacketHeader {
  enum Flag : uint8_t {
    // The sender's entry.
    kHasEntry = 0x01,
    kConfirmed = 0x02,
    kFromInitiator = 0x04,
    // What the stamp states: the connection is allowed at that epoch if this end opened it.
    kSourceMayOpen = 0x08,
    kDestinationMayOpen = 0x10,
    kIcmpReply = 0x20,   // FlowPorts::is_icmp_reply.
    kRedirected = 0x40,  // Passed on by the destination port's previous host.
  };

  bool Has(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const PacketHeader&) const = default;

  Epoch stamp = 0;
  PortId source_port{};
  PortId destination_port{};
  // As of the stamp, so neither is later. A much older one is decoded as an upper bound (binding_distance.h).
  Epoch source_binding = 0;
  Epoch destination_binding = 0;
  NetworkId network{};    // The source port's. Its low 24 bits are the VNI.
  Endpoint sender;        // The source port's tunnel endpoint.
  uint32_t entry_id = 0;  // The opener's, for protocols other than TCP. Or the L4 ports, if they are inferred.
  uint8_t protocol = 0;
  uint8_t flags = 0;
};

struct TunnelDatagram {
  // The codec never returns kUnmarkable: an authentic packet with a congestion mark that its payload cannot carry.
  enum class Kind : uint8_t { kPacket, kMessage, kMalformed, kForged, kUnmarkable };

  Kind kind = Kind::kMalformed;
  PacketHeader header;  // A message has only `sender`.
  ByteSpan payload;     // The inner packet or the messages, without padding.
  uint64_t tag = 0;     // Of a packet.
};

class TunnelCodec {
 public:
  TunnelCodec(std::string_view cluster_id, std::span<const TunnelKey> keys) : cluster_id_(cluster_id) { SetKeys(keys); }

  // The first key signs and all verify. Throws std::invalid_argument if `keys` is empty.
  void SetKeys(std::span<const TunnelKey> keys);

  // Writes kPacketHeaderSize + ip_packet.size() bytes. `ip_packet` is valid and at most kOverlayMtu bytes.
  void EncodePacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* output) const;
  // Writes kMessageHeaderSize + body.size() bytes. `body` is at most kMaxMessageBodySize bytes.
  void EncodeMessage(Endpoint sender, ByteSpan body, uint8_t* output) const;
  // A datagram with an unknown key ID counts as forged.
  TunnelDatagram Decode(ByteSpan datagram) const;

  // The same for up to kMaxBatchSize datagrams, whose tags are then computed together.
  static constexpr size_t kMaxBatchSize = 64;
  void EncodeUnsignedPacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* output) const;
  void SignBatch(std::span<const std::span<uint8_t>> datagrams) const;
  void DecodeBatch(std::span<const ByteSpan> datagrams, TunnelDatagram* results) const;
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(signing_key_id_, macs_[signing_key_id_]);
    macs_[signing_key_id_]->ListHotMemory(list);
  }

 private:
  void Sign(uint8_t* datagram, size_t size) const;

  std::string cluster_id_;
  std::array<std::unique_ptr<Pmac>, 256> macs_;  // By key ID.
  uint8_t signing_key_id_ = 0;
};

}  // namespace epochwall::packet
