// Counts a port's packets and applies its limits.
//
// Packets from the VM are metered before their verdict, so that a limit also bounds the work that they cause. Those to
// the VM are metered after it, so that denied packets cannot use up a port's limit.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Returns false, and counts nothing, unless all of the packets are within the limits.
template <policy::Direction kDirection>
bool TryMeterPackets(const Context& context, const LocalPort& port, size_t packet_count, size_t byte_count) {
  constexpr bool kIsEgress = kDirection == policy::Direction::kEgress;
  if (port.policers) [[unlikely]] {
    Policer& policer = kIsEgress ? port.policers->egress : port.policers->ingress;
    if (!policer.TryTakeTokens(context.now, packet_count, byte_count)) return false;
  }
  TrafficCounts& counts = kIsEgress ? port.usage->egress : port.usage->ingress;
  counts.packets += packet_count;
  counts.bytes += byte_count;
  return true;
}

void DropLimitedPacket(Core& core, const OutboundPacket& packet);
void DropLimitedPacket(Core& core, const InboundPacket& packet);

// Returns false after dropping the packet, which is no burst.
template <typename Packet>
bool MeterPacket(Core& core, const Packet& packet) {
  constexpr auto kDirection =
      std::is_same_v<Packet, OutboundPacket> ? policy::Direction::kEgress : policy::Direction::kIngress;
  if (TryMeterPackets<kDirection>(core.context, *packet.port, 1, packet.ip.bytes.size())) [[likely]]
    return true;
  DropLimitedPacket(core, packet);
  return false;
}

// As TryMeterPackets, for the segments that the burst stands for.
bool TryMeterBurst(const Context& context, const OutboundPacket& burst);

}  // namespace epochwall::datapath
