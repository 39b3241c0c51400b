#include "switch/pipeline/metering.h"

#include "switch/packet/tcp_burst.h"

namespace epochwall::datapath {
namespace {

void CountLimitedPacket(TrafficCounts& counts, const IpPacket& ip) {
  ++counts.limited_packets;
  counts.limited_bytes += ip.bytes.size();
}

}  // namespace

void DropLimitedPacket(Core& core, const OutboundPacket& packet) {
  const LocalPort& port = *packet.port;
  // A busy VM must still be able to take over a shared address.
  if (packet::MayAnnounceAddresses(packet.ip.tuple))
    core.HandleAnnouncement(port, packet::ParseAddressAnnouncement(packet.ip));
  CountLimitedPacket(port.usage->egress, packet.ip);
  core.drops.Record({DropReason::kQosLimit}, {&port, port.id, {}, &packet.ip.tuple});
}

void DropLimitedPacket(Core& core, const InboundPacket& packet) {
  const LocalPort& port = *packet.port;
  CountLimitedPacket(port.usage->ingress, packet.ip);
  core.drops.Record({DropReason::kQosLimit}, {&port, packet.header.source_port, port.id, &packet.ip.tuple});
}

bool TryMeterBurst(const Context& context, const OutboundPacket& burst) {
  const IpPacket& ip = burst.ip;
  const size_t segment_count = packet::CountSegments(ip.bytes, burst.frame.gso_size);
  return TryMeterPackets<policy::Direction::kEgress>(context, *burst.port, segment_count,
                                                     ip.bytes.size() + (segment_count - 1) * ip.payload_offset);
}

}  // namespace epochwall::datapath
