// Recognizes the underlay's duplicates, so that they do not offset lost packets in a PathMonitor's counts. No verdict
// depends on it.
//
// A VM may send one packet twice. So the sender makes each datagram unique with a serial number, in place of an
// `entry_id` that no release reads, or else in a trailer, which earlier releases take for padding.
#pragma once

#include <netinet/in.h>

#include <utility>
#include <vector>

#include "switch/packet/tunnel.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {

// Release 0.2.0 has no send time, and neither has a packet whose `entry_id` holds its L4 ports.
inline bool HasSerialNumber(const packet::PacketHeader& header, packet::ByteSpan ip_packet) {
  using packet::PacketHeader;
  constexpr size_t kIpv4ProtocolOffset = 9;
  constexpr size_t kIpv6NextHeaderOffset = 6;
  if (!IsSendTime(header.protocol) || ip_packet.size() < packet::kIpv4HeaderSize) return false;
  const uint8_t protocol = ip_packet[ip_packet[0] >> 4 == 4 ? kIpv4ProtocolOffset : kIpv6NextHeaderOffset];
  if (protocol == IPPROTO_TCP) return header.Has(PacketHeader::kHasEntry);
  return protocol == IPPROTO_UDP && header.Has(PacketHeader::kConfirmed) && header.Has(PacketHeader::kFromInitiator);
}

inline constexpr size_t kTrailerSize = sizeof(uint32_t);
inline constexpr uint32_t kTrailerMark = 1U << 31;  // Padding is zero.

class DuplicateFilter {
 public:
  // Returns false if `datagram`, which was decoded from `bytes`, repeats one of about the last kTagCount.
  bool AddDatagram(const packet::TunnelDatagram& datagram, packet::ByteSpan bytes) {
    if (HasSerialNumber(datagram.header, datagram.payload)) return AddTag(datagram.header.entry_id, datagram.tag);
    const packet::ByteSpan rest = bytes.subspan(packet::kPacketHeaderSize + datagram.payload.size());
    const uint32_t trailer = rest.size() < kTrailerSize ? 0 : packet::Load<uint32_t>(rest.data());
    return trailer == 0 || AddTag(trailer, datagram.tag ^ trailer);  // The tag does not cover the trailer.
  }

 private:
  static constexpr size_t kTagCount = 2048;

  bool AddTag(uint32_t serial_number, uint64_t tag) {
    return std::exchange(tags_[serial_number % kTagCount], tag) != tag;
  }

  // Indexed by serial number, so that a batch from one peer uses adjacent elements.
  std::vector<uint64_t> tags_ = std::vector<uint64_t>(kTagCount);
};

}  // namespace epochwall::datapath
