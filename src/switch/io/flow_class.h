// Divides the flows of a port into a few classes, each with its own lane (lane_queue.h) and tunnel source port.
#pragma once

#include <string>
#include <string_view>

#include "switch/packet/tunnel_layout.h"

namespace epochwall::vswitch {

inline constexpr uint32_t kFlowClassCount = 4;

inline uint32_t ReduceToFlowClass(uint64_t addresses, uint32_t l4_ports) {
  return packet::ComputeFlowHash(addresses, l4_ports) * kFlowClassCount >> 8;
}

// For any packet, also a malformed one. A later fragment gets the class of its first fragment, if that was seen lately.
uint32_t ParseFlowClass(packet::ByteSpan ip_packet);

// What ParseFlowClass has recorded of first fragments, for a successor. Empty if it has seen none.
std::string ExportFragmentClasses();
void ImportFragmentClasses(std::string_view classes);

// As ParseFlowClass, but faster for whole TCP and UDP packets over IPv4.
inline uint32_t GetFlowClass(packet::ByteSpan ip_packet) {
  if (ip_packet.size() < packet::kIpv4HeaderSize + packet::kUdpHeaderSize || ip_packet[0] != 0x45 ||
      (packet::Load<uint16_t>(&ip_packet[6]) & ~packet::kIpv4DontFragment) != 0 ||
      (ip_packet[9] != IPPROTO_TCP && ip_packet[9] != IPPROTO_UDP)) [[unlikely]] {
    return ParseFlowClass(ip_packet);
  }
  return ReduceToFlowClass(packet::Load<uint64_t>(&ip_packet[12]), packet::Load<uint32_t>(&ip_packet[20]));
}

// For a tunnel datagram with an inner packet.
inline uint32_t GetTunnelFlowClass(packet::ByteSpan datagram) {
  if (packet::HasPreviousFormat(datagram)) [[unlikely]]
    return GetFlowClass(datagram.subspan(packet::kPacketHeaderSize));
  return datagram[packet::kFlowHashOffset] * kFlowClassCount >> 8;
}

}  // namespace epochwall::vswitch
