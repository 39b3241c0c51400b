// The switch's side of layout.h's tunnel header: the keys, the entries' constant fields, and the datagrams that the
// kernel has left to the switch.
#pragma once

#include <optional>

#include "switch/flow_cache/layout.h"
#include "switch/packet/tunnel_key.h"
#include "switch/packet/tunnel_layout.h"

namespace epochwall::flow_cache {

// Of an IPv4 TCP or UDP packet without IP options that is not a later fragment.
std::optional<FlowKey> ReadFlowKey(PortId port, bool is_inbound, packet::ByteSpan ip_packet);
FlowKey ReverseKey(const FlowKey& key);
PortId GetPort(const FlowKey& key);
// As the local VM sends it.
packet::Tuple GetLocalTuple(const FlowKey& key);
// For a packet that has a FlowKey. Returns its KernelEntry::miss_token, or 0, and restores its header checksum.
uint16_t TakeToken(std::span<uint8_t> ip_packet);
// For such a packet too. A virtual underlay leaves the sender's offloaded checksum unfinished.
void CompleteChecksum(std::span<uint8_t> ip_packet);

SipState DeriveTagKey(const packet::TunnelKey& key, const std::string& cluster_id);
bool CanEncodeHeader(const packet::PacketHeader& header);
// Without the fields that the kernel sets.
TunnelHeader EncodeHeader(const packet::PacketHeader& header);
// The `state` for ComputeTag.
SipState AbsorbConstantWords(SipState key, const TunnelHeader& header, const FlowKey& flow, uint32_t source_address,
                             uint32_t destination_address);

inline bool IsCachedDatagram(packet::ByteSpan datagram) {
  return packet::HasInnerPacket(datagram) && datagram[packet::kOptionTypeOffset] == kCachedPacketType;
}

struct OpenedDatagram {
  packet::PacketHeader header;
  FlowKey key;
  SipState tag_state;
  std::span<uint8_t> ip_packet;  // Without padding.
  uint16_t gso_size = 0;         // Of the burst that the sender's kernel saw, which the underlay may have split.
};

// For a datagram that IsCachedDatagram. Returns nothing unless one of `keys` authenticates it.
std::optional<OpenedDatagram> OpenDatagram(std::span<const SipState> keys, uint32_t source_address,
                                           uint32_t destination_address, std::span<uint8_t> datagram);

}  // namespace epochwall::flow_cache
