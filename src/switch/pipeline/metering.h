// Counts a port's packets and applies its limits.
//
// Packets from the VM are metered before their verdict, so that a limit also bounds the work that they cause. Those to
// the VM are metered after it, so that denied packets cannot use up a port's limit.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// For a port with limits. A packet is metered by its arrival, so a wait uses up no burst.
bool TryTakeTokens(const Core& core, const OutboundPacket& packet, size_t packet_count, size_t byte_count);
bool TryTakeTokens(const Core& core, const InboundPacket& packet, size_t packet_count, size_t byte_count);

// Returns false, and counts nothing, unless all of the packets that `packet` stands for are within the limits.
template <typename Packet>
bool TryMeterPackets(const Core& core, const Packet& packet, size_t packet_count, size_t byte_count) {
  const LocalPort& port = *packet.port;
  if (port.policers) [[unlikely]] {
    if (!TryTakeTokens(core, packet, packet_count, byte_count)) return false;
  }
  TrafficCounts& counts = std::is_same_v<Packet, OutboundPacket> ? port.usage->egress : port.usage->ingress;
  counts.packets += packet_count;
  counts.bytes += byte_count;
  return true;
}

void DropLimitedPacket(Core& core, const OutboundPacket& packet);
void DropLimitedPacket(Core& core, const InboundPacket& packet);

// Returns false after dropping the packet, which is no burst.
template <typename Packet>
bool MeterPacket(Core& core, const Packet& packet) {
  if (TryMeterPackets(core, packet, 1, packet.ip.bytes.size())) [[likely]]
    return true;
  DropLimitedPacket(core, packet);
  return false;
}

// As TryMeterPackets, for the segments that the burst stands for.
bool TryMeterBurst(const Core& core, const OutboundPacket& burst);

}  // namespace epochwall::datapath
